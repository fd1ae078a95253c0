import type { SummaryStatus } from "../api/admin";
import type { Operator, QueryReport, SummaryReport } from "../api/report";
import { bytes, percentUp, plural } from "../format";
import { sourceTone } from "../health";
import { linkTo } from "../query/planned";
import { Badge, Notice } from "../ui/parts";
import { enginesOf } from "./summaries";

const Step = ({ operator: o }: { operator: Operator }) => (
  <li class="operator" aria-label={`On each ${o.tier}`}>
    <strong>{o.does}</strong>
    <span class="muted">{o.why}</span>
    <span>
      {bytes(o.bytes)} predicted
      {o.reserved_bytes > 0 && ` · ${bytes(o.reserved_bytes)} reserved`}
      {o.disk_bytes ? ` · ${bytes(o.disk_bytes)} of disk` : ""}
      {o.network_bytes_per_second > 0 && ` · ${bytes(o.network_bytes_per_second)}/s in`}
    </span>
  </li>
);

const Pipeline = ({
  summary: s,
  operators,
  holders,
}: {
  summary: SummaryReport;
  operators: Operator[];
  holders?: string[];
}) => (
  <div class="pipeline">
    <p class="muted">
      Summary <code>{s.text}</code> · {plural(s.groups, "group")} ({s.basis})
      {s.queries > 1 && ` · shared by ${plural(s.queries, "query", "queries")}`}
      {holders && ` · on ${enginesOf(holders)}`}
    </p>
    <ol class="tiers">
      {operators.map((operator) => (
        <Step operator={operator} />
      ))}
    </ol>
  </div>
);

const whyNot = { summary: "Note:", agents: "Why the agents:", mixed: "Why partly raw:", raw: "Why raw:" };

/** One query, and each summary that it reads as a row of operators from agent to engine. */
export function Placement({
  query: q,
  summaries,
  live,
}: {
  query: QueryReport;
  summaries: SummaryReport[];
  live: SummaryStatus[];
}) {
  const operators = q.operators ?? [];
  return (
    <article class="placement">
      <header>
        <h3>
          <a href={linkTo(q)}>{q.name}</a>
        </h3>
        <Badge tone={sourceTone[q.served]}>{q.served}</Badge>
        <span class="muted">{q.bound > 0 ? `±${percentUp(q.bound)}` : ""}</span>
        <span class="muted origin">{q.origin}</span>
      </header>
      <code>{q.expr}</code>
      {q.reason && (
        <Notice tone="info" title={whyNot[q.served]}>
          {q.reason}
        </Notice>
      )}
      {q.asks && (
        <p class="muted">
          It asks just the agents that hold its series, and finds them by <code>{q.asks}</code>.
        </p>
      )}
      {q.copy_of && <p class="muted">It is served as {q.copy_of} is, from which it differs only in its filters.</p>}
      {[...new Set(operators.map((o) => o.summary))].map((n) => {
        const summary = summaries[n];
        return (
          summary && (
            <Pipeline
              summary={summary}
              operators={operators.filter((o) => o.summary === n)}
              holders={live.find((s) => s.number === n)?.holders}
            />
          )
        );
      })}
      {q.notes?.map((note) => (
        <p class="muted">Note: {note}</p>
      ))}
    </article>
  );
}
