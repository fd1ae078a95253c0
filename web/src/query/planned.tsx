import type { Plans } from "../api/admin";
import type { QueryReport } from "../api/report";
import { sourceTone } from "../health";
import { href, type Params } from "../route";
import { useFilter } from "../ui/filter";
import { Badge, NoPlan, Section } from "../ui/parts";
import { Table, type Column } from "../ui/table";

export const runnable = (query: QueryReport) => query.form ?? query.expr;

/** The installed queries, as starting points. Each link keeps the other settings in params. */
export function PlannedQueries({ plans, params }: { plans: Plans; params: Params }) {
  const queries = (plans.active ?? plans.staged)?.report.queries ?? [];
  const [matches, filter] = useFilter(queries, (q) => `${q.name} ${q.expr}`, "Filter planned queries");
  const columns: Column<QueryReport>[] = [
    {
      name: "Name",
      key: (q) => q.name,
      cell: (q) => <a href={href("query", { ...params, expr: runnable(q) })}>{q.name}</a>,
    },
    { name: "Expression", kind: "wide", cell: (q) => <code>{runnable(q)}</code> },
    { name: "Served", key: (q) => q.served, cell: (q) => <Badge tone={sourceTone[q.served]}>{q.served}</Badge> },
  ];
  return (
    <Section title="Planned queries" tools={queries.length > 0 && filter}>
      {queries.length > 0 ? <Table columns={columns} rows={matches} pageSize={15} /> : <NoPlan />}
    </Section>
  );
}
