import { useEffect, useRef, useState } from "preact/hooks";
import type { Plans, Status } from "../api/admin";
import { clockSlack, now } from "../api/http";
import { ask, type Answer } from "../api/query";
import { clock, duration, timestamp } from "../format";
import { maxLag } from "../health";
import { useLoad, type Loaded } from "../load";
import { go, href, type Params } from "../route";
import { Empty, Live, Notice } from "../ui/parts";
import { stoppagesOf, StoppedWrites } from "../ui/problems";
import { Controls, defaultRange, fillFields, refreshes } from "./controls";
import { Editor } from "./editor";
import { Graph } from "./graph";
import { PlannedQueries } from "./planned";
import { Provenance } from "./provenance";
import { alignedSteps, formatDuration, parseDuration, parseTime, unless } from "./range";
import { Values } from "./values";

/** What is asked and how, without the filters on the answer. */
const settingsOf = ({ expr, view, range, end, step, source, refresh }: Params): Params => ({
  expr,
  view,
  range,
  end,
  step,
  source,
  refresh,
});

async function answerTo(params: Params, signal: AbortSignal): Promise<Answer> {
  const { expr = "", view, range = defaultRange, source = "" } = params;
  const [end, step] = [unless("now", params.end), unless("auto", params.step)];
  const time = end ? parseTime(end) : undefined;
  if (view === "table") return ask(expr, time, source, signal);
  return ask(
    expr,
    alignedSteps(time ?? now(), parseDuration(range), step ? parseDuration(step) : undefined),
    source,
    signal,
  );
}

function Future({ answer }: { answer: Answer }) {
  const ahead = (answer.steps?.end ?? answer.terrace.evaluated_at * 1000) - answer.asked;
  return ahead <= clockSlack ? null : (
    <Notice tone="warn" title={`This reaches ${duration(ahead)} into the future.`}>
      Samples after {timestamp(answer.asked)} UTC have not been written yet, so from then on rates fall and series end.
    </Notice>
  );
}

function NoSeries({ answer: { terrace, warnings }, outage }: { answer: Answer; outage: boolean }) {
  const lacksData = outage || terrace.sources_behind || terrace.sources_silent || warnings?.length;
  return (
    <Empty title="No series">
      The query is valid, and nothing matched.{" "}
      {lacksData ? "The notices above may be why." : "Check its labels, or try another time."}
    </Empty>
  );
}

interface ResultProps {
  params: Params;
  runs: number;
  /** Whether some writes have stopped. */
  outage: boolean;
  onChange: (change: Params) => void;
  /** Takes the result off the page. That hangs up, which ends the query. */
  onCancel: () => void;
}

function Result({ params, runs, outage, onChange, onCancel }: ResultProps) {
  const { refresh } = params;
  const every = refresh && Object.hasOwn(refreshes, refresh) ? parseDuration(refresh) : 0;
  const loaded = useLoad((signal) => answerTo(params, signal), [href("query", params), runs], every);
  const { data: answer, error, busy, overdue } = loaded;
  // An earlier answer is never left on show beside an error, where it could pass for this query's.
  if (error && !busy)
    return (
      <Notice tone="bad" title="No answer.">
        {error}
      </Notice>
    );
  const cancel = (
    <button type="button" name="cancel" onClick={onCancel}>
      Cancel
    </button>
  );
  if (error || !answer) return <Empty title="Running…">{cancel}</Empty>;

  const { data, steps, terrace } = answer;
  const zoom = (start: number, end: number) => {
    const minutes = Math.max(1, Math.round((end - start) / 60_000));
    onChange({ range: formatDuration(minutes * 60_000), end: timestamp(end) });
  };
  const current = !busy && !overdue;
  // The page is drawn again with each status, so an answer that is left open is seen to age.
  const age = now() - answer.asked;
  const aged = current && !unless("now", params.end) && age >= every + maxLag;
  return (
    <>
      {overdue && (
        <Notice tone="warn" title={`Not updated since ${clock(answer.asked)} UTC.`}>
          The engine has not answered the latest request yet. {cancel}
        </Notice>
      )}
      {aged && (
        <Notice tone="warn" title={`This answer is ${duration(age)} old.`}>
          It does not show what has happened since {clock(answer.asked)} UTC. Run it again, or set Refresh.
        </Notice>
      )}
      <div class={current ? "stack" : "stack stale"} aria-busy={!current}>
        {unless("now", params.end) && <Future answer={answer} />}
        <Provenance answer={answer} expr={params.expr ?? ""} current={!overdue && !aged} />
        {data.result.length === 0 ? (
          <NoSeries answer={answer} outage={outage} />
        ) : steps && data.resultType === "matrix" ? (
          <Graph
            series={data.result}
            steps={steps}
            lastStep={Math.round(terrace.evaluated_at * 1000)}
            bound={terrace.error}
            settings={params}
            onZoom={zoom}
          />
        ) : (
          <Values data={data} bound={terrace.error} />
        )}
      </div>
    </>
  );
}

export function QueryPage({ params, plans, status }: { params: Params; plans: Loaded<Plans>; status: Loaded<Status> }) {
  const draft = useRef("");
  const [runs, setRuns] = useState(0);
  const settings = settingsOf(params);
  // A cancel lasts until something else is asked, or the same again.
  const [cancelled, setCancelled] = useState("");
  const asking = `${runs} ${href("query", settings)}`;
  useEffect(() => setCancelled((was) => (was === asking ? was : "")), [asking]);
  // Every control asks what the editor and the fields show, so that the answer is always to the text above it.
  const run = (change: Params = {}) => {
    const expr = draft.current.trim();
    // Filters on one query's series would hide those of the next.
    const next = { ...(expr === params.expr ? params : settings), ...change, ...fillFields(change), expr };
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
        {params.expr && <a href={href("query", { ...settings, expr: "" })}>Planned queries</a>}
      </div>
      <Controls params={params} onChange={run} />
      <StoppedWrites status={status} />
      {cancelled === asking ? (
        <Empty title="Cancelled">Run asks again.</Empty>
      ) : params.expr ? (
        <Result
          key={params.expr}
          params={settings}
          runs={runs}
          outage={stoppagesOf(status).length > 0}
          onChange={run}
          onCancel={() => setCancelled(asking)}
        />
      ) : (
        <Live of={plans}>{(p) => <PlannedQueries plans={p} params={settings} />}</Live>
      )}
    </>
  );
}
