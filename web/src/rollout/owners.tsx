import type { Owner, Status } from "../api/admin";
import { ago, count } from "../format";
import { href } from "../route";
import { useFilter } from "../ui/filter";
import { Badge, Section } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";

const stateOf = (o: Owner) => (o.lost ? "lost" : o.active ? "active" : "building");
const stateTone = { lost: "bad", building: "info", active: "good" } as const;
const installed = (o: Owner) => o.install?.time ?? 0;

const columns = (time: number): Column<Owner>[] => [
  textColumn("Owner", (o) => o.name),
  { name: "Last install", key: stateOf, cell: (o) => <Badge tone={stateTone[stateOf(o)]}>{stateOf(o)}</Badge> },
  numberColumn("Installed", installed, (at) => (at ? ago(at, time) : "–")),
  numberColumn("Queries", (o) => o.queries, count),
  {
    name: "More",
    kind: "wide",
    cell: (o) =>
      o.name === "auto" ? (
        <span class="muted">Planned by itself, for graphs that are drawn again and again.</span>
      ) : (
        <a href={href("rules", { owner: o.name })}>Its rules</a>
      ),
  },
];

/** Lists the latest install first. */
export function Owners({ status }: { status: Status }) {
  const owners = (status.owners ?? []).toSorted((a, b) => installed(b) - installed(a));
  const [matches, filter, typed] = useFilter(owners, (o) => `${o.name} ${stateOf(o)}`, "Filter owners", "owner");
  return owners.length === 0 ? null : (
    <Section title="Owners" tools={filter}>
      <Table columns={columns(status.time)} rows={matches} chosenBy={typed} pageSize={10} />
    </Section>
  );
}
