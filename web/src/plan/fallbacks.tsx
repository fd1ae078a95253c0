import { getFallbacks, type Fallback } from "../api/admin";
import { now } from "../api/http";
import { count, duration } from "../format";
import { useLoad } from "../load";
import { href } from "../route";
import { Live, Section } from "../ui/parts";
import { numberColumn, Table, type Column } from "../ui/table";

const columns: Column<Fallback>[] = [
  {
    name: "Query, and why",
    kind: "wide",
    cell: (f) => (
      <>
        <a href={href("query", { expr: f.query })}>
          <code>{f.query}</code>
        </a>
        <p class="muted">{f.reason}</p>
      </>
    ),
  },
  numberColumn("Requests", (f) => f.count, count),
  numberColumn("Failed", (f) => f.failed, count),
  numberColumn("Total time", (f) => f.seconds * 1000, duration),
  numberColumn(
    "Last",
    (f) => Date.parse(f.last),
    (t) => `${duration(now() - t)} ago`,
  ),
];

/** The queries that a next plan would help most. */
export function Fallbacks() {
  const fallbacks = useLoad(getFallbacks, [], 15_000);
  return (
    <Section title="Lately answered from raw">
      <Live of={fallbacks}>
        {(rows) => (
          <div>
            <Table
              columns={columns}
              rows={rows}
              pageSize={10}
              empty="No query has had to fall back on the raw store."
            />
          </div>
        )}
      </Live>
    </Section>
  );
}
