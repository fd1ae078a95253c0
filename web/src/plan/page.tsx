import { useMemo } from "preact/hooks";
import { rolloutKey, tiers, type Plans, type Status } from "../api/admin";
import type { Report } from "../api/report";
import { count } from "../format";
import type { Loaded } from "../load";
import { go, useChoice, type Params } from "../route";
import { useFilter } from "../ui/filter";
import { usePage } from "../ui/pager";
import { Choice, Live, NoPlan, Section } from "../ui/parts";
import { Budgets } from "./budgets";
import { Fallbacks } from "./fallbacks";
import { Placement } from "./placement";

const servings = ["all", "summary", "agents", "mixed", "raw"] as const;

function Queries({ report }: { report: Report }) {
  const [served, setServed] = useChoice("served", servings);
  const having = (kind: string) => (report.queries ?? []).filter((q) => kind === "all" || q.served === kind);
  const queries = useMemo(() => having(served), [report, served]);
  const [matches, filter, typed] = useFilter(queries, (q) => `${q.name} ${q.expr} ${q.origin ?? ""}`, "Filter queries");
  const [shown, pager] = usePage(matches, 10, `${served} ${typed}`);
  const kinds = servings.map((kind) => [kind, `${kind} ${count(having(kind).length)}`] as const);
  const tools = (
    <>
      <Choice label="Served from" options={kinds} value={served} onChange={setServed} />
      {filter}
    </>
  );
  return (
    <Section title="Queries" tools={tools}>
      <div class="tiers heads" aria-hidden="true">
        {tiers.map((tier) => (
          <span>On each {tier}</span>
        ))}
      </div>
      {shown.map((query) => (
        <Placement query={query} summaries={report.summaries ?? []} />
      ))}
      {shown.length === 0 && <p class="none">Nothing matches.</p>}
      {pager}
    </Section>
  );
}

function Generation({ plans, params, status }: { plans: Plans; params: Params; status?: Status }) {
  const planned = plans.find((p) => [String(p.generation), p.state].includes(params.generation ?? "")) ?? plans[0];
  if (!planned) return <NoPlan />;
  const options = plans.map(
    (p) => [String(p.generation), `Generation ${p.generation}, ${p.state}${p.track ? ` (${p.track})` : ""}`] as const,
  );
  const picker = (
    <Choice
      label="Generation"
      options={options}
      value={String(planned.generation)}
      onChange={(generation) => go("plan", { ...params, generation })}
    />
  );
  return (
    <>
      <Section title="Memory on the fullest node" tools={picker}>
        <Budgets planned={planned.report.tiers ?? []} live={status?.tiers ?? []} />
      </Section>
      <Queries key={planned.generation} report={planned.report} />
    </>
  );
}

export const PlanPage = ({
  params,
  plans,
  status,
}: {
  params: Params;
  plans: Loaded<Plans>;
  status: Loaded<Status>;
}) => (
  <>
    <Live of={plans}>
      {(p) => <Generation plans={p} params={params} status={status.error ? undefined : status.data} />}
    </Live>
    <Fallbacks rollout={rolloutKey(status.data)} />
  </>
);
