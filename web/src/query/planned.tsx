import type { Plans } from "../api/admin";
import type { QueryReport } from "../api/report";
import { sourceTone } from "../health";
import { servingRows } from "../plan/rows";
import { href, type Params } from "../route";
import { useFilter } from "../ui/filter";
import { Badge, NoPlan, Section } from "../ui/parts";
import { Table, type Column } from "../ui/table";
import { stepToPin } from "./range";

const runnable = (query: QueryReport) => query.form ?? query.expr;

/** A link that asks a query as it was planned: a panel with a least step has no panes between its steps. */
export const linkTo = (query: QueryReport, params: Params = {}) =>
  href("query", { ...params, expr: runnable(query), step: stepToPin(query.step) });

const rank = { summary: 0, agents: 1, mixed: 2, raw: 3 };

/** The installed queries, as starting points, with those that summaries serve first. Each link keeps the range in params. */
export function PlannedQueries({ plans, params }: { plans: Plans; params: Params }) {
  const queries = servingRows(plans)
    .map((row) => row.query)
    .sort((a, b) => rank[a.served] - rank[b.served]);
  const [matches, filter, typed] = useFilter(
    queries,
    (q) => `${q.name} ${q.expr}`,
    "Filter planned queries",
    "planned",
  );
  const columns: Column<QueryReport>[] = [
    {
      name: "Name",
      key: (q) => q.name,
      cell: (q) => (
        <a class="name" href={linkTo(q, params)}>
          {q.name}
        </a>
      ),
    },
    { name: "Expression", kind: "wide", cell: (q) => <code>{runnable(q)}</code> },
    { name: "Served", key: (q) => q.served, cell: (q) => <Badge tone={sourceTone[q.served]}>{q.served}</Badge> },
  ];
  return (
    <Section title="Planned queries" tools={queries.length > 0 && filter}>
      {queries.length > 0 ? <Table columns={columns} rows={matches} chosenBy={typed} pageSize={15} /> : <NoPlan />}
    </Section>
  );
}
