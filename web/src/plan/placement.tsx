import type { Operator, QueryReport, SummaryReport } from "../api/report";
import { bytes, percentUp, plural } from "../format";
import { sourceTone } from "../health";
import { WhyRaw } from "../query/advice";
import { linkTo } from "../query/planned";
import { Badge } from "../ui/parts";

const Step = ({ operator: o }: { operator: Operator }) => (
  <li class="operator" aria-label={`On each ${o.tier}`}>
    <strong>{o.does}</strong>
    <span class="muted">{o.why}</span>
    <span>
      {bytes(o.bytes)} predicted
      {o.reserved_bytes > 0 && ` · ${bytes(o.reserved_bytes)} reserved`}
      {o.network_bytes_per_second > 0 && ` · ${bytes(o.network_bytes_per_second)}/s in`}
    </span>
  </li>
);

const Pipeline = ({ summary: s, operators }: { summary: SummaryReport; operators: Operator[] }) => (
  <div class="pipeline">
    <p class="muted">
      Summary <code>{s.text}</code> · {plural(s.groups, "group")} ({s.basis})
      {s.queries > 1 && ` · shared by ${plural(s.queries, "query", "queries")}`}
      {s.engines && ` · on ${s.engines.length > 3 ? plural(s.engines.length, "engine") : s.engines.join(", ")}`}
    </p>
    <ol class="tiers">
      {operators.map((operator) => (
        <Step operator={operator} />
      ))}
    </ol>
  </div>
);

/** One query, and each summary that it reads as a row of operators from agent to engine. */
export function Placement({ query: q, summaries }: { query: QueryReport; summaries: SummaryReport[] }) {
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
      {q.reason && <WhyRaw served={q.served} reason={q.reason} expr={q.expr} />}
      {[...new Set(operators.map((o) => o.summary))].map((n) => {
        const summary = summaries[n];
        return summary && <Pipeline summary={summary} operators={operators.filter((o) => o.summary === n)} />;
      })}
      {q.notes?.map((note) => (
        <p class="muted">Note: {note}</p>
      ))}
    </article>
  );
}
