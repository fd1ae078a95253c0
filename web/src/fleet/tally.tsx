import type { ComponentChildren } from "preact";
import type { Tally } from "../api/admin";
import { count, duration } from "../format";
import { lagTone } from "../health";
import { Toned } from "../ui/parts";
import { numberColumn, type Column } from "../ui/table";

/** Nodes that were given no region have the empty one. */
export const regionName = (region = "") => region || "(no region)";

/** A figure of a tally. With unreported shards it is only the least that it can be, and a zero would pass for health. */
function AtLeast({ of, n, children }: { of: Tally; n: number; children: ComponentChildren }) {
  if (!of.unreported) return <>{children}</>;
  return n > 0 ? <>at least {children}</> : <Toned tone="warn">unknown</Toned>;
}

export const Late = ({ of }: { of: Tally }) => (
  <AtLeast of={of} n={of.late}>
    <Toned tone={of.late > 0 ? "warn" : "plain"}>{count(of.late)}</Toned>
  </AtLeast>
);

export const Shared = ({ of }: { of: Tally }) => (
  <AtLeast of={of} n={of.shared}>
    {count(of.shared)}
  </AtLeast>
);

export const Lag = ({ ms }: { ms: number }) => <Toned tone={lagTone(ms)}>{duration(ms)}</Toned>;

/** A healthy lag beside an unreported shard says nothing about the worst. */
export const ShardLag = ({ of }: { of: Tally }) => (
  <AtLeast of={of} n={lagTone(of.lag) === "bad" ? of.lag : 0}>
    <Lag ms={of.lag} />
  </AtLeast>
);

/** The columns that regions and shards share. */
export const tallyColumns = <Row extends Tally>(): Column<Row>[] => [
  numberColumn("Agents", (t) => t.agents, count),
  numberColumn("Sources", (t) => t.sources, count),
  { name: "Late agents", kind: "number", key: (t) => t.late, cell: (t) => <Late of={t} /> },
  { name: "Shared sources", kind: "number", key: (t) => t.shared, cell: (t) => <Shared of={t} /> },
  { name: "Lag", kind: "number", key: (t) => t.lag, cell: (t) => <ShardLag of={t} /> },
];
