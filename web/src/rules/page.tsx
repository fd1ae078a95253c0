import { useMemo } from "preact/hooks";
import { now } from "../api/http";
import { getGroups, type Group, type Rule } from "../api/rules";
import { ago, count, duration, selector } from "../format";
import type { Tone } from "../health";
import { useLoad } from "../load";
import { href, useParam } from "../route";
import { useFilter } from "../ui/filter";
import { Badge, Empty, Live, Notice, Section, Toned } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";

/** Worst first. */
const stateTone = { failing: "bad", firing: "bad", pending: "warn", unknown: "warn", ok: "good" } as const;
type State = keyof typeof stateTone;
const states = Object.keys(stateTone);

function stateOf({ health, state }: Rule): State {
  if (health !== "ok") return health === "err" ? "failing" : "unknown";
  return state === "firing" || state === "pending" ? state : "ok";
}

const stateColumn = (name: string, counts: (rule: Rule) => boolean, tone: Tone) =>
  numberColumn<Group>(
    name,
    (g) => (g.rules.every((r) => stateOf(r) === "unknown") ? -1 : g.rules.filter(counts).length),
    (n) => <Toned tone={n > 0 ? tone : "plain"}>{n < 0 ? "unknown" : count(n)}</Toned>,
  );

/** An evaluation begins up to this many milliseconds after its time. */
const longestDelay = 20_000;

function LastRun({ group }: { group: Group }) {
  const at = Date.parse(group.lastEvaluation);
  if (!(at > 0)) return <>not yet</>;
  const overdue = now() - at > 2000 * group.interval + longestDelay;
  return <Toned tone={overdue ? "bad" : "plain"}>{ago(at, now())}</Toned>;
}

const groupColumns: Column<Group>[] = [
  textColumn("Owner", (g) => g.owner),
  { name: "Group", kind: "wide", key: (g) => g.name, cell: (g) => <span title={g.file}>{g.name}</span> },
  numberColumn("Rules", (g) => g.rules.length, count),
  stateColumn("Firing", (r) => r.state === "firing", "bad"),
  stateColumn("Pending", (r) => r.state === "pending", "warn"),
  stateColumn("Failing", (r) => r.health === "err", "bad"),
  textColumn("Engine", (g) => g.engine || "none yet"),
  numberColumn("Every", (g) => g.interval * 1000, duration),
  { name: "Last run", kind: "number", key: (g) => -Date.parse(g.lastEvaluation), cell: (g) => <LastRun group={g} /> },
  numberColumn("Took", (g) => g.evaluationTime * 1000, duration),
];

type Row = Rule & { group: Group };

/** An alert that is firing or pending leads to the series that it is so for. Terrace's own alerts store none. */
function State({ of: r }: { of: Row }) {
  const badge = <Badge tone={stateTone[stateOf(r)]}>{stateOf(r)}</Badge>;
  if (!r.group.owner || (r.state !== "firing" && r.state !== "pending")) return badge;
  const expr = selector({ __name__: "ALERTS", alertname: r.name });
  return (
    <a href={href("query", { expr, view: "table" })} title="List its alerts">
      {badge}
    </a>
  );
}

const ruleColumns: Column<Row>[] = [
  { name: "State", key: stateOf, cell: (r) => <State of={r} /> },
  textColumn("Rule", (r) => r.name),
  textColumn("Owner", (r) => r.group.owner),
  textColumn("Group", (r) => r.group.name),
  {
    name: "Expression",
    kind: "wide",
    cell: (r) => (
      <>
        {r.group.owner ? (
          <a href={href("query", { expr: r.query })}>
            <code>{r.query}</code>
          </a>
        ) : (
          <span class="muted">built in</span>
        )}
        {r.lastError && <p class="muted">{r.lastError}</p>}
      </>
    ),
  },
];

function Groups({ groups }: { groups: Group[] }) {
  const text = (g: Group) => `${g.owner} ${g.name} ${g.file} ${g.engine}`;
  const [matches, filter, typed] = useFilter(groups, text, "Filter groups", "group");
  return (
    <Section title="Groups" tools={filter}>
      <Table columns={groupColumns} rows={matches} chosenBy={typed} pageSize={10} />
    </Section>
  );
}

function Rules({ groups }: { groups: Group[] }) {
  const rows = useMemo(() => {
    const all = groups.flatMap((group) => group.rules.map((rule) => ({ ...rule, group })));
    return all.sort((a, b) => states.indexOf(stateOf(a)) - states.indexOf(stateOf(b)));
  }, [groups]);
  const text = (r: Row) => `${stateOf(r)} ${r.name} ${r.group.owner} ${r.group.name} ${r.query}`;
  const [matches, filter, typed] = useFilter(rows, text, "Filter rules", "rule");
  return (
    <Section title="Rules, worst first" tools={filter}>
      <Table columns={ruleColumns} rows={matches} chosenBy={typed} />
    </Section>
  );
}

function Installed({ owner }: { owner: string }) {
  const groups = useLoad((signal) => getGroups(owner, signal), [], 15_000);
  return (
    <Live of={groups}>
      {(all) =>
        all.length === 0 ? (
          <Empty title="No rules are evaluated">
            Install rule files with <code>terrace plan install --evaluate --owner NAME PATH</code>.
          </Empty>
        ) : (
          <>
            <Groups groups={all} />
            <Rules groups={all} />
          </>
        )
      }
    </Live>
  );
}

export function RulesPage() {
  const [owner] = useParam("owner");
  return (
    <>
      {owner && (
        <Notice tone="info" title={`Below: only those of ${owner}.`}>
          <a href={href("rules")}>Show all owners</a>
        </Notice>
      )}
      <Installed key={owner} owner={owner} />
    </>
  );
}
