import { useRef, useState } from "preact/hooks";
import type { Plans } from "../api/admin";
import { now } from "../api/http";
import { ask, type Answer } from "../api/query";
import { timestamp } from "../format";
import { useLoad, type Loaded } from "../load";
import { go, href, type Params } from "../route";
import { Empty, Live, Notice } from "../ui/parts";
import { Controls, defaultRange, refreshes } from "./controls";
import { Editor } from "./editor";
import { Graph } from "./graph";
import { PlannedQueries } from "./planned";
import { Provenance } from "./provenance";
import { alignedSteps, formatDuration, parseDuration, parseTime } from "./range";
import { Values } from "./values";

async function answerTo(params: Params, signal: AbortSignal): Promise<Answer> {
  const { expr = "", view, range = defaultRange, end, step, source = "" } = params;
  const time = end ? parseTime(end) : undefined;
  if (view === "table") return ask(expr, time, source, signal);
  return ask(
    expr,
    alignedSteps(time ?? now(), parseDuration(range), step ? parseDuration(step) : undefined),
    source,
    signal,
  );
}

function Result({ params, runs }: { params: Params; runs: number }) {
  const { refresh } = params;
  const every = refresh && Object.hasOwn(refreshes, refresh) ? parseDuration(refresh) : 0;
  const {
    data: answer,
    error,
    busy,
  } = useLoad((signal) => answerTo(params, signal), [href("query", params), runs], every);
  // An earlier answer is never left on show beside an error, where it could pass for this query's.
  if (error && !busy)
    return (
      <Notice tone="bad" title="No answer.">
        {error}
      </Notice>
    );
  if (error || !answer) return <Empty title="Running…" />;

  const { data, steps, terrace } = answer;
  const zoom = (start: number, end: number) => {
    const minutes = Math.max(1, Math.round((end - start) / 60_000));
    go("query", { ...params, range: formatDuration(minutes * 60_000), end: timestamp(end) });
  };
  return (
    <div class={busy ? "stack stale" : "stack"} aria-busy={busy}>
      <Provenance answer={answer} />
      {data.result.length === 0 ? (
        <Empty title="No series">The query is valid, and nothing matched. Check its labels, or try another time.</Empty>
      ) : steps && data.resultType === "matrix" ? (
        <Graph series={data.result} steps={steps} bound={terrace.error} onZoom={zoom} />
      ) : (
        <Values data={data} bound={terrace.error} />
      )}
    </div>
  );
}

export function QueryPage({ params, plans }: { params: Params; plans: Loaded<Plans> }) {
  const draft = useRef("");
  const [runs, setRuns] = useState(0);
  const run = (change: Params = {}) => {
    const next = { ...params, ...change, expr: draft.current.trim() };
    if (href("query", next) === href("query", params)) setRuns(runs + 1);
    else go("query", next);
  };
  return (
    <>
      <div class="ask">
        <Editor expr={params.expr ?? ""} onEdit={(text) => (draft.current = text)} onRun={run} />
        <button type="button" class="primary" onClick={() => run()}>
          Run
        </button>
        {params.expr && <a href={href("query", { ...params, expr: "" })}>Planned queries</a>}
      </div>
      <Controls params={params} onChange={run} />
      {params.expr ? (
        <Result key={params.expr} params={params} runs={runs} />
      ) : (
        <Live of={plans}>{(p) => <PlannedQueries plans={p} params={params} />}</Live>
      )}
    </>
  );
}
