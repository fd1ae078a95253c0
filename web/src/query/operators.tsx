import type { ComponentChildren } from "preact";
import { tiers } from "../api/admin";
import type { Answer, Fragment, Stats } from "../api/query";
import { bytes, count, duration, plural } from "../format";
import { Bar, Notice, Section } from "../ui/parts";

const Step = ({ on, does, children }: { on: string; does: string; children?: ComponentChildren }) => (
  <li class="operator">
    <span class="muted">On {on}</span>
    <strong>{does}</strong>
    {children}
  </li>
);

function Pipeline({ fragment: f }: { fragment: Fragment }) {
  const folds = tiers.indexOf(f.folded_on);
  const stored = f.from === "summary";
  const fold = (tier: number) => (tier === folds ? <code>{f.fold}</code> : undefined);
  return (
    <div class="pipeline" data-from={f.from}>
      <p class="muted">
        {stored ? "From a summary. Only its last step ran for this request." : "Evaluated for this request."}
      </p>
      <ol class="tiers">
        <Step on="each agent" does={folds === 0 ? "evaluate and fold" : "evaluate"}>
          <code>{f.input}</code>
          {fold(0)}
        </Step>
        <Step
          on="each aggregator"
          does={["merge by shard and region", "fold and merge", "pass the values on"][folds] ?? ""}
        >
          {fold(1)}
        </Step>
        <Step on="the engine" does={stored ? "read the panes, and finish the query" : "merge, and finish the query"}>
          {fold(2)}
        </Step>
      </ol>
    </div>
  );
}

const FromStore = ({ stats: s }: { stats: Stats }) => (
  <div class="pipeline" data-from="store">
    <p class="muted">Read from the raw store for this request.</p>
    <ol class="tiers">
      <Step on="the raw store" does="select the samples">
        <span>
          {count(s.store_series)} series, about {plural(s.store_samples, "sample")}
        </span>
      </Step>
      <Step on="the engine" does="evaluate the query" />
    </ol>
  </div>
);

/** Each tier reports a time that includes its wait for the one below. This takes them apart. */
function spent({ took }: Answer, s: Stats): [name: string, ms: number, what: string][] {
  const { total, engine, agent } = s.seconds;
  const waited = total - engine;
  const below = Math.min(agent, waited);
  const asked = `${plural(s.agents, "agent")}, ${plural(s.stand_ins, "stand-in")}, ${plural(s.samples, "sample")}`;
  const fleet: [string, number, string][] = [
    ["Agents", 1000 * below, `the slowest of ${asked}`],
    [
      "Aggregators",
      1000 * (waited - below),
      `with the network: ${plural(s.calls, "call")}, ${bytes(s.bytes)} of panes`,
    ],
  ];
  return [
    ...(s.calls > 0 || waited > 0 ? fleet : []),
    [s.store_series > 0 ? "Engine and raw store" : "Engine", 1000 * engine, ""],
    ["Transfer", Math.max(0, took - 1000 * total), "encoding, the network and this browser"],
  ];
}

/** What ran on each tier for an answer, and where the time went. */
export function Operators({ answer }: { answer: Answer }) {
  const { stats } = answer.terrace;
  if (!stats) return null;
  const fragments = [...new Map(stats.fragments?.map((f) => [JSON.stringify(f), f])).values()];
  return (
    <Section title="Operators and time">
      <div class="placement">
        {fragments.map((fragment) => (
          <Pipeline fragment={fragment} />
        ))}
        {stats.store_series > 0 && <FromStore stats={stats} />}
        {stats.not_agents && (
          <Notice tone="info" title="Why not the agents:">
            {stats.not_agents}
          </Notice>
        )}
        <dl class="spent">
          {spent(answer, stats).map(([name, ms, what]) => (
            <div data-fact={name}>
              <dt>{name}</dt>
              <dd class="gauge">
                <Bar share={ms / answer.took} tone="info" />
                {duration(ms)} <span class="muted">{what}</span>
              </dd>
            </div>
          ))}
        </dl>
      </div>
    </Section>
  );
}
