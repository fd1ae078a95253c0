import { useMemo } from "preact/hooks";
import { getCosts, type Cost, type Costs, type Status } from "../api/admin";
import { bytes, count, percent, seconds } from "../format";
import { useLoad } from "../load";
import { href } from "../route";
import { useFilter } from "../ui/filter";
import { Fact, Live, Notice, Section } from "../ui/parts";
import { numberColumn, Table, type Column } from "../ui/table";

interface Row extends Cost {
  owner: string;
}

const nobody = "(no owner)";

const measures = [
  { field: "series", name: "Series", show: count, hint: "Active series, by their team label" },
  { field: "memory", name: "Memory", show: bytes, hint: "Of summaries on all engines, with every copy" },
  { field: "disk", name: "Disk", show: bytes, hint: "Of summaries on all engines, with every copy" },
  { field: "rule_seconds", name: "Rules", show: seconds, hint: "The time of rules' queries in the last hour" },
  { field: "query_seconds", name: "Queries", show: seconds, hint: "The time of requests in the last hour" },
] as const;

const isKnown = (costs: Costs, field: keyof Cost) => field !== "series" || costs.team_label !== undefined;

const columns = (costs: Costs, installers: Set<string>): Column<Row>[] => [
  {
    name: "Owner",
    kind: "wide",
    key: (row) => row.owner,
    cell: ({ owner }) =>
      installers.has(owner) ? (
        <a href={href("plan", { owner })}>{owner}</a>
      ) : (
        owner || <span class="muted">{nobody}</span>
      ),
  },
  ...measures.map(({ field, name, show }) =>
    numberColumn<Row>(
      name,
      (row) => row[field],
      (n) =>
        !isKnown(costs, field) ? (
          "unknown"
        ) : (
          <>
            <span class="muted">{n > 0 && percent(n / costs.total[field])}</span> <span class="amount">{show(n)}</span>
          </>
        ),
    ),
  ),
];

/** Lists first those who have the largest part of anything. */
function rowsOf({ owners, total }: Costs): Row[] {
  const largestPart = (row: Row) => Math.max(...measures.map(({ field }) => row[field] / total[field] || 0));
  return Object.entries(owners ?? {})
    .map(([owner, cost]) => ({ ...cost, owner }))
    .sort((a, b) => largestPart(b) - largestPart(a));
}

function Owners({ costs, status }: { costs: Costs; status?: Status }) {
  const rows = useMemo(() => rowsOf(costs), [costs]);
  const [matches, filter, typed] = useFilter(rows, (row) => row.owner || nobody, "Filter owners", "owner");
  const installers = new Set(status?.owners?.map((o) => o.name));
  return (
    <Section title="Owners" tools={filter}>
      <Table columns={columns(costs, installers)} rows={matches} chosenBy={typed} />
      <p class="none">
        A series belongs to the value of its <code>{costs.team_label ?? "team"}</code> label. A summary is divided
        equally among the owners who read it, and a request among those who have installed queries like it.
      </p>
    </Section>
  );
}

export function CostsPage({ status }: { status?: Status }) {
  const loaded = useLoad(getCosts, [], 15_000);
  return (
    <Live of={loaded}>
      {(costs) => (
        <>
          {costs.missing && (
            <Notice tone="warn" title="These figures are incomplete.">
              {costs.missing.join(" ")}
            </Notice>
          )}
          <Section title="Totals" tools={<span class="muted">Times are those of the last hour.</span>}>
            <dl class="facts">
              {measures.map(({ field, name, show, hint }) => (
                <Fact name={name} hint={hint}>
                  {isKnown(costs, field) ? show(costs.total[field]) : "unknown"}
                </Fact>
              ))}
            </dl>
          </Section>
          <Owners costs={costs} status={status} />
        </>
      )}
    </Live>
  );
}
