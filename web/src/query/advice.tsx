import type { ComponentChildren } from "preact";
import { base } from "../api/http";
import { href } from "../route";
import { Notice } from "../ui/parts";

const rollout = <a href={href("rollout")}>Rollout</a>;

const day = 86_400_000;

/** A query keeps a day by default. An aligned graph starts a little earlier than its range says. */
const historyKey = (history = 0) => (history > 1.05 * day ? `, history: ${Math.ceil(history / day)}d` : "");

const install = (expr: string, history?: number) => (
  <>
    Add it to a query file, and install that with all its owner's other files.
    <code class="command">{`queries:\n- {name: my_query, expr: ${JSON.stringify(expr)}${historyKey(history)}}`}</code>
    <code class="command">terrace plan install --url {base} --owner NAME FILE...</code>
  </>
);

const narrow = "narrow it with matchers or a shorter range";

/** The first pattern that a reason matches decides. */
const remedies: [RegExp, (expr: string, history?: number) => ComponentChildren][] = [
  [/is still being built$/, () => <>Nothing is needed. {rollout} shows how far it is.</>],
  [/ is in the future, /, () => "Set End to “now”, or to a time in the past."],
  [/ is older than the \S+ of history /, () => "Ask for a shorter range, or give the query a longer history."],
  [/^the request has source=/, () => "Set Source to “any”."],
  [/^the plan has no summary|^no plan is active/, install],
  [
    /^the times asked for are not on the grid| is not on the grid of /,
    () => "Set Step to “auto”, or add this step to the query's steps.",
  ],
  [/^requests ask the agents/, () => "Filter on a label whose values have fewer hosts."],
  [/^it is pinned/, () => "Nothing is needed: it reads only the hosts that it names."],
  [
    /^it does not aggregate|^it selects raw samples/,
    () => `Aggregate it, as with sum by (…) or topk, and install that. Or ${narrow}.`,
  ],
  [/^an instant query of a recorded metric/, () => "Graph it, or set Source to “summary only”."],
  [/the budgets have no room/, () => "Group by fewer labels, keep less history, or give the nodes more memory."],
  [
    /^the summary /,
    () => <>It is planned, but its summary cannot serve this now. {rollout} shows progress and problems.</>,
  ],
  [/./, () => `Rewrite the part that the reason names, or ${narrow}. Check the result with terrace plan check.`],
];

const titles = { raw: "Why raw:", agents: "Why agents:", mixed: "Why partly raw:", summary: "Why partly raw:" };

interface WhyRawProps {
  served: keyof typeof titles;
  reason: string;
  expr: string;
  /** How far back the request reached, in milliseconds. */
  history?: number;
}

/** Why a query needs raw samples, and what to do about it. */
export function WhyRaw({ served, reason, expr, history }: WhyRawProps) {
  const [, remedy] = remedies.find(([pattern]) => pattern.test(reason)) ?? [];
  return (
    <Notice tone="info" title={titles[served]}>
      {reason}
      {reason !== "it reads no series" && (
        <p>
          <strong>To make it fast:</strong> {remedy?.(expr, history)}
        </p>
      )}
    </Notice>
  );
}
