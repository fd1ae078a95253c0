import type { Generation, Plans, Status } from "../api/admin";
import { clock, count, duration, percentDown, plural, timestamp } from "../format";
import { href } from "../route";
import { Badge, Bar, Fact, NoPlan, Section } from "../ui/parts";
import { Problems } from "../ui/problems";
import { numberColumn, Table, type Column } from "../ui/table";
import { Changes } from "./changes";

const stateTone = { active: "good", staged: "info", retired: "plain", aborted: "warn", void: "warn" } as const;

const State = ({ of }: { of: Generation }) => <Badge tone={stateTone[of.state]}>{of.state}</Badge>;

function InUse({ generation: g, time, plans }: { generation: Generation; time: number; plans?: Plans }) {
  const tone = (done: boolean) => (done ? "good" : g.state === "staged" ? "info" : "warn");
  const tools = (
    <>
      <State of={g} />
      <span class="muted">
        {g.state === "staged" ? "Builds its history, and answers nothing until it is ready." : "Answers queries."}
      </span>
      <a href={href("plan", { generation: g.state })}>See its plan</a>
    </>
  );
  return (
    <Section title={`Generation ${g.number}`} tools={tools}>
      <dl class="facts">
        <Fact name="Installed">{duration(time - g.installed)} ago</Fact>
        <Fact name="Queries">{count(g.queries)}</Fact>
        <Fact name="Summaries ready">
          {count(g.ready_summaries)} of {count(g.summaries)}
        </Fact>
        <Fact name="History held">
          <span class="gauge">
            <Bar share={g.progress} tone={tone(g.ready_summaries === g.summaries)} />
            {percentDown(g.progress)}
          </span>
        </Fact>
        <Fact name="Cause">{g.reason}</Fact>
      </dl>
      <div class="tiers gauges">
        {g.readiness?.map(({ tier, ready, total }) => (
          <div data-tier={tier}>
            <h3>{total > 0 ? `${count(ready)} of ${plural(total, tier)} ready` : `No ${tier} in use`}</h3>
            <Bar share={ready / total} tone={tone(ready >= total)} />
          </div>
        ))}
      </div>
      {g.state === "staged" && plans?.staged?.generation === g.number && (
        <Changes staged={plans.staged.report} active={plans.active} />
      )}
    </Section>
  );
}

const history: Column<Generation>[] = [
  numberColumn("Generation", (g) => g.number, String),
  { name: "State", cell: (g) => <State of={g} /> },
  { name: "Installed", cell: (g) => timestamp(g.installed) },
  { name: "Active after", kind: "number", cell: (g) => (g.activated ? duration(g.activated - g.installed) : "–") },
  numberColumn("Queries", (g) => g.queries, count),
  numberColumn("Summaries", (g) => g.summaries, count),
  { name: "Cause", kind: "wide", cell: (g) => g.reason },
];

export function RolloutPage({ status, plans }: { status: Status; plans?: Plans }) {
  const generations = status.generations.toReversed();
  const inUse = generations.filter((g) => g.state === "staged" || g.state === "active");
  const source = (
    <span class="muted">
      From {status.leader} at {clock(status.time)}
    </span>
  );
  return (
    <>
      <Problems status={status} />
      {inUse.length === 0 && <NoPlan />}
      {inUse.map((g) => (
        <InUse key={g.number} generation={g} time={status.time} plans={plans} />
      ))}
      <Section title="Recent generations" tools={source}>
        <Table columns={history} rows={generations} empty="None yet." />
      </Section>
    </>
  );
}
