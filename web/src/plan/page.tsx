import { useMemo } from "preact/hooks";
import { getInstalled, rolloutKey, tiers, type Plan, type Plans, type Status } from "../api/admin";
import { count, plural } from "../format";
import { useLoad, type Loaded } from "../load";
import { go, href, useChoice, type Params } from "../route";
import { useFilter } from "../ui/filter";
import { usePage } from "../ui/pager";
import { Choice, Live, NoPlan, Notice, Section } from "../ui/parts";
import { Budgets } from "./budgets";
import { Fallbacks } from "./fallbacks";
import { Placement } from "./placement";
import { ownersRows, rowsOf, servingRows, type Row } from "./rows";

const servings = ["all", "summary", "agents", "mixed", "raw"] as const;

function Queries({ rows, of }: { rows: Row[]; of: string }) {
  const [served, setServed] = useChoice("served", servings);
  const text = ({ query: q }: Row) => `${q.name} ${q.expr} ${q.origin ?? ""}`;
  const [matches, filter, typed] = useFilter(rows, text, "Filter queries");
  const having = (kind: string) => matches.filter((row) => kind === "all" || row.query.served === kind);
  const [shown, pager] = usePage(having(served), 10, `${served} ${typed} ${of}`);
  const kinds = servings.map((kind) => [kind, `${kind} ${count(having(kind).length)}`] as const);
  const tools = (
    <>
      <span class="muted">{of}</span>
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
      {shown.map((row) => (
        <Placement {...row} />
      ))}
      {shown.length === 0 && <p class="none">Nothing matches.</p>}
      {pager}
    </Section>
  );
}

function OwnersQueries({ owner, plans }: { owner: string; plans: Plans }) {
  const installed = useLoad((signal) => getInstalled(owner, signal), [], 15_000);
  const { rows, unlisted } = useMemo(() => ownersRows(owner, installed.data ?? [], plans), [installed.data, plans]);
  return (
    <Live of={installed}>
      {() => (
        <>
          <Notice tone="info" title={`Below: only the queries of ${owner}.`}>
            <a href={href("costs", { owner })}>Its costs</a> · <a href={href("plan")}>Show all owners</a>
          </Notice>
          {unlisted.length > 0 && (
            <Notice tone="info" title={`No generation lists ${plural(unlisted.length, "query", "queries")} yet.`}>
              Those are served by summaries that were planned for others, or wait for a rollout:{" "}
              {unlisted.slice(0, 10).join(", ")}
              {unlisted.length > 10 && ", …"}
            </Notice>
          )}
          <Queries rows={rows} of="In any generation" />
        </>
      )}
    </Live>
  );
}

function AllQueries({ plans, chosen }: { plans: Plans; chosen?: Plan }) {
  const rows = useMemo(() => (chosen ? rowsOf(chosen) : servingRows(plans)), [plans, chosen]);
  return <Queries rows={rows} of={chosen ? `Only in generation ${chosen.generation}` : "In all active generations"} />;
}

function Generation({ plans, params, status }: { plans: Plans; params: Params; status?: Status }) {
  const chosen = plans.find((p) => [String(p.generation), p.state].includes(params.generation ?? ""));
  const planned = chosen ?? plans[0];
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
      {params.owner ? (
        <OwnersQueries key={params.owner} owner={params.owner} plans={plans} />
      ) : (
        <AllQueries plans={plans} chosen={chosen} />
      )}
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
