import { getFallbacks, type Fallback } from "../api/admin";
import { base, now } from "../api/http";
import { count, duration } from "../format";
import { useLoad } from "../load";
import { href, useChoice } from "../route";
import { Choice, Live, Notice, Section } from "../ui/parts";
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

/** Each engine keeps its own record of a query. This adds them up, with the reason of the latest request. */
function byQuery(records: Fallback[]): Fallback[] {
  const totals = new Map<string, Fallback>();
  for (const f of records.toSorted((a, b) => Date.parse(a.last) - Date.parse(b.last))) {
    const { count = 0, failed = 0, seconds = 0 } = totals.get(f.query) ?? {};
    totals.set(f.query, { ...f, count: f.count + count, failed: f.failed + failed, seconds: f.seconds + seconds });
  }
  return [...totals.values()].sort((a, b) => b.seconds - a.seconds);
}

const kinds = ["unplanned", "planned"] as const;

const nextStep = {
  unplanned: (
    <>
      <code>terrace plan suggest --url {base}</code> prints those that summaries could serve. Add them to your query
      files, and run <code>terrace plan install</code> with all the files.
    </>
  ),
  planned: (
    <>
      The plan has these now. If one still goes to raw, its reason says what it lacks, and{" "}
      <a href={href("rollout")}>Rollout</a> lists any problem with its remedy.
    </>
  ),
};

/** The queries that a next plan would help most. */
export function Fallbacks({ rollout }: { rollout?: string }) {
  const fallbacks = useLoad(async (signal) => byQuery(await getFallbacks(signal)), [rollout], 15_000);
  const [kind, setKind] = useChoice("raw", kinds);
  const having = (wanted: string) => (fallbacks.data ?? []).filter((f) => f.unplanned === (wanted === "unplanned"));
  const options = kinds.map((k) => [k, `${k} ${count(having(k).length)}`] as const);
  const rows = having(kind);
  const tools = fallbacks.data && <Choice label="In the plan" options={options} value={kind} onChange={setKind} />;
  return (
    <Section title="Lately answered from raw" tools={tools}>
      {rows.length > 0 && (
        <Notice tone="info" title="Next step:">
          {nextStep[kind]}
        </Notice>
      )}
      <Live of={fallbacks}>
        {() => (
          <div>
            <Table
              columns={columns}
              rows={rows}
              chosenBy={kind}
              pageSize={10}
              empty={`No ${kind} query has had to fall back on the raw store.`}
            />
          </div>
        )}
      </Live>
    </Section>
  );
}
