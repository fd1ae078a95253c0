import { isInUse, type Generation, type Owner, type Plans, type Readiness, type Status } from "../api/admin";
import { clock, count, duration, percentDown, plural, timestamp } from "../format";
import { href } from "../route";
import { Badge, Bar, Fact, NoPlan, Section, Toned } from "../ui/parts";
import { Problems } from "../ui/problems";
import { numberColumn, Table, type Column } from "../ui/table";
import { Changes } from "./changes";
import { Owners, timeLeft } from "./owners";

const stateTone = { active: "good", staged: "info", retired: "plain", aborted: "warn", void: "warn" } as const;

const State = ({ of }: { of: Generation }) => <Badge tone={stateTone[of.state]}>{of.state}</Badge>;

const contents = {
  large: "The large plan, with all that was installed when it was made.",
  small: "The small plan, with the edits since the large one was made.",
  auto: "The automatic plan, with graphs that are drawn again and again.",
};

const cause = (g: Generation) => (g.owner && g.owner !== "default" ? `${g.owner}: ${g.reason}` : g.reason);

function describe({ tier, ready, total, unknown }: Readiness): string {
  if (total === 0) return `Nothing is known of any ${tier}`;
  if (unknown === total) return `${plural(total, tier)}, readiness unknown`;
  const known = `${count(ready)} of ${plural(total, tier)} ready`;
  return unknown ? `${known}, ${count(unknown)} unknown` : known;
}

function namesOf(owners: Owner[]): string {
  const named = owners
    .slice(0, 5)
    .map((o) => o.name)
    .join(", ");
  return owners.length > 5 ? `${named} and ${count(owners.length - 5)} more` : named;
}

function InUse({ generation: g, status, plans }: { generation: Generation; status: Status; plans?: Plans }) {
  const waiting = (status.owners ?? []).filter((o) => o.generation === g.number);
  const tone = (done: boolean) => (done ? "good" : g.state === "staged" ? "info" : "warn");
  const staged = plans?.find((p) => g.state === "staged" && p.generation === g.number);
  const active = plans?.find((p) => p.state === "active" && p.track === g.track);
  const tools = (
    <>
      <State of={g} />
      <span class="muted">
        {contents[g.track ?? "large"]} {g.state === "staged" && "It answers nothing until its history is built."}
        {g.partial && "It answers already, and is still building older panes at steps under a minute."}
      </span>
      <a href={href("plan", { generation: String(g.number) })}>See its plan</a>
    </>
  );
  return (
    <Section title={`Generation ${g.number}`} tools={tools}>
      <dl class="facts">
        <Fact name="Installed">{duration(status.time - g.installed)} ago</Fact>
        <Fact name="Queries">{count(g.queries)}</Fact>
        <Fact name="Summaries ready">
          {count(g.ready_summaries)} of {count(g.summaries)}
        </Fact>
        <Fact name="History up to date">
          {g.stalled ? (
            <Toned tone="warn">unknown until a round ends</Toned>
          ) : (
            <span class="gauge">
              <Bar share={g.progress} tone={tone(g.ready_summaries === g.summaries)} />
              {percentDown(g.progress)}
            </span>
          )}
        </Fact>
        {(g.state === "staged" || g.partial) && <Fact name="Time left">{timeLeft(g)}</Fact>}
        {waiting.length > 0 && <Fact name="Built for">{namesOf(waiting)}</Fact>}
        <Fact name="Cause">{cause(g)}</Fact>
      </dl>
      <div class="tiers gauges">
        {g.readiness?.map((r) => (
          <div data-tier={r.tier}>
            <h3>{describe(r)}</h3>
            <Bar share={r.ready / r.total} tone={tone(r.ready >= r.total)} />
          </div>
        ))}
      </div>
      {staged && <Changes staged={staged.report} active={active} />}
    </Section>
  );
}

const history: Column<Generation>[] = [
  numberColumn("Generation", (g) => g.number, String),
  { name: "State", cell: (g) => <State of={g} /> },
  { name: "Plan", cell: (g) => g.track ?? "large" },
  { name: "Installed", cell: (g) => timestamp(g.installed) },
  { name: "Active after", kind: "number", cell: (g) => (g.activated ? duration(g.activated - g.installed) : "–") },
  numberColumn("Queries", (g) => g.queries, count),
  numberColumn("Summaries", (g) => g.summaries, count),
  { name: "Cause", kind: "wide", cell: cause },
];

export function RolloutPage({ status, plans }: { status: Status; plans?: Plans }) {
  const generations = status.generations.toReversed();
  const inUse = generations.filter(isInUse);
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
        <InUse key={g.number} generation={g} status={status} plans={plans} />
      ))}
      <Owners status={status} />
      <Section title="Recent generations" tools={source}>
        <Table columns={history} rows={generations} empty="None yet." />
      </Section>
    </>
  );
}
