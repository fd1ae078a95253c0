import type { Generation, Owner, Status } from "../api/admin";
import { ago, count, duration } from "../format";
import { href } from "../route";
import { useFilter } from "../ui/filter";
import { Badge, Section } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";

const stateOf = (o: Owner) => (o.lost ? "lost" : o.active ? "active" : "building");
const stateTone = { lost: "bad", building: "info", active: "good" } as const;
const installed = (o: Owner) => o.install?.time ?? 0;

export const timeLeft = (g: Generation) =>
  g.seconds_left ? `about ${duration(1000 * g.seconds_left)}` : "not known yet";

function awaited(o: Owner, generations: Generation[]): string {
  const g = generations.find((listed) => listed.number === o.generation);
  return g ? `In generation ${g.number}. Time left: ${timeLeft(g)}.` : "Waits for the next rollout.";
}

const columns = ({ time, generations }: Status): Column<Owner>[] => [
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
        <>
          <a href={href("rules", { owner: o.name })}>Its rules</a> ·{" "}
          <a href={href("plan", { owner: o.name })}>queries</a> · <a href={href("costs", { owner: o.name })}>costs</a>
          {stateOf(o) === "building" && <span class="muted"> {awaited(o, generations)}</span>}
        </>
      ),
  },
];

/** Lists the latest install first. */
export function Owners({ status }: { status: Status }) {
  const owners = (status.owners ?? []).toSorted((a, b) => installed(b) - installed(a));
  const [matches, filter, typed] = useFilter(owners, (o) => `${o.name} ${stateOf(o)}`, "Filter owners", "owner");
  return owners.length === 0 ? null : (
    <Section title="Owners" tools={filter}>
      <Table columns={columns(status)} rows={matches} chosenBy={typed} pageSize={10} />
    </Section>
  );
}
