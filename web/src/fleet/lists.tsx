import { useMemo } from "preact/hooks";
import type { ClusterNode, Shard } from "../api/admin";
import { plural } from "../format";
import { useFilter } from "../ui/filter";
import { Badge, Memory, Section } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";
import { condition } from "./regions";
import { Lag, regionName, tallyColumns } from "./tally";

const pageSize = 10;

interface LateAgent {
  name: string;
  shard: Shard;
}

const lateColumns: Column<LateAgent>[] = [
  textColumn("Agent", (a) => a.name),
  textColumn("Region", (a) => regionName(a.shard.region)),
  numberColumn("Shard", (a) => a.shard.shard, String),
  { ...textColumn("Stand-in", (a) => a.shard.served_by ?? ""), kind: "wide" },
];

export function LateAgents({ shards }: { shards: Shard[] }) {
  const late = useMemo(
    () => shards.flatMap((shard) => (shard.late_agents ?? []).map((name) => ({ name, shard }))),
    [shards],
  );
  const [matches, filter, typed] = useFilter(
    late,
    (a) => `${a.name} ${a.shard.served_by}`,
    "Find a late agent",
    "agent",
  );
  const unreported = shards.filter((s) => s.unreported).length;
  const none =
    unreported > 0
      ? `Unknown for ${plural(unreported, "shard")}, whose aggregator or log does not answer.`
      : "No agent is reported late.";
  const tools = late.length > 0 && (
    <>
      <span class="muted">
        A stand-in reads what the raw store has of theirs. Answers lack what they have yet to send.
      </span>
      {filter}
    </>
  );
  return (
    <Section title="Late agents" tools={tools}>
      <Table
        columns={lateColumns}
        rows={matches}
        chosenBy={typed}
        pageSize={pageSize}
        empty={late.length > 0 ? undefined : none}
      />
    </Section>
  );
}

function ServedBy({ shard: s }: { shard: Shard }) {
  const first = s.aggregators?.[0];
  if (!s.served_by) return <Badge tone="bad">unreported</Badge>;
  return (
    <>
      {s.served_by} {first && first !== s.served_by && <span class="muted">in place of {first}</span>}
    </>
  );
}

const shardColumns: Column<Shard>[] = [
  numberColumn("Shard", (s) => s.shard, String),
  textColumn("Region", (s) => regionName(s.region)),
  { name: "Aggregator", kind: "wide", key: (s) => s.served_by ?? "", cell: (s) => <ServedBy shard={s} /> },
  ...tallyColumns<Shard>(),
];

const severity = (s: Shard) => (s.served_by ? ["good", "warn", "bad"].indexOf(condition(s)[0]) : 3);

export function Shards({ shards }: { shards: Shard[] }) {
  // Healthy lags change with every round, so they do not decide the order.
  const worstFirst = useMemo(
    () => shards.toSorted((a, b) => severity(b) - severity(a) || b.late - a.late || a.shard - b.shard),
    [shards],
  );
  const [matches, filter, typed] = useFilter(
    worstFirst,
    (s) => `${s.shard} ${s.region} ${s.served_by ?? "unreported"}`,
    "Filter shards",
    "shard",
  );
  return (
    <Section title="Shards, worst first" tools={filter}>
      <Table columns={shardColumns} rows={matches} chosenBy={typed} pageSize={pageSize} />
    </Section>
  );
}

const stateOf = (n: ClusterNode) => (n.down ? "down" : n.draining ? "draining" : "up");
const stateTone = { down: "bad", draining: "info", up: "good" } as const;
const fullness = (n: ClusterNode) => n.memory / n.budget;

const nodeColumns: Column<ClusterNode>[] = [
  { ...textColumn("Node", (n) => n.id), kind: "wide" },
  { name: "State", key: stateOf, cell: (n) => <Badge tone={stateTone[stateOf(n)]}>{stateOf(n)}</Badge> },
  textColumn("Tier", (n) => n.tier),
  textColumn("Region", (n) => regionName(n.region)),
  {
    name: "Holds",
    kind: "number",
    cell: (n) =>
      n.tier === "engine" ? plural(n.summaries ?? 0, "summary", "summaries") : plural(n.shards ?? 0, "shard"),
  },
  {
    name: "Lag",
    kind: "number",
    key: (n) => n.lag,
    cell: (n) => (n.tier === "engine" && !n.down ? <Lag ms={n.lag} /> : "–"),
  },
  {
    name: "Process memory",
    key: (n) => (n.process ? n.process.used / n.process.ceiling : NaN),
    cell: (n) => (n.down || !n.process?.ceiling ? "–" : <Memory used={n.process.used} budget={n.process.ceiling} />),
  },
  { name: "Summary memory", key: fullness, cell: (n) => (n.down ? "–" : <Memory used={n.memory} budget={n.budget} />) },
];

export function Nodes({ nodes }: { nodes: ClusterNode[] }) {
  const worstFirst = nodes.toSorted((a, b) => stateOf(a).localeCompare(stateOf(b)) || b.tier.localeCompare(a.tier));
  const [matches, filter, typed] = useFilter(
    worstFirst,
    (n) => `${n.id} ${n.tier} ${stateOf(n)}`,
    "Filter nodes",
    "node",
  );
  return (
    <Section title="Aggregators and engines" tools={filter}>
      <Table columns={nodeColumns} rows={matches} chosenBy={typed} pageSize={pageSize} />
    </Section>
  );
}
