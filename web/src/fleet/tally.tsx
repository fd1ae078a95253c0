import type { Tally } from "../api/admin";
import { count, duration } from "../format";
import { lagTone } from "../health";
import { Toned } from "../ui/parts";
import { numberColumn, type Column } from "../ui/table";

/** Nodes that were given no region have the empty one. */
export const regionName = (region = "") => region || "(no region)";

export const Late = ({ n }: { n: number }) => <Toned tone={n > 0 ? "warn" : "plain"}>{count(n)}</Toned>;

export const Lag = ({ ms }: { ms: number }) => <Toned tone={lagTone(ms)}>{duration(ms)}</Toned>;

/** The columns that regions and shards share. Where nothing is reported, zeros would pass for health. */
export const tallyColumns = <Row extends Tally>(reported: (row: Row) => boolean): Column<Row>[] => [
  numberColumn("Agents", (t) => t.agents, count),
  numberColumn("Sources", (t) => t.sources, count),
  ...[
    numberColumn<Row>(
      "Late agents",
      (t) => t.late,
      (n) => <Late n={n} />,
    ),
    numberColumn<Row>("Shared sources", (t) => t.shared, count),
    numberColumn<Row>(
      "Lag",
      (t) => t.lag,
      (ms) => <Lag ms={ms} />,
    ),
  ].map((column) => ({ ...column, cell: (row: Row) => (reported(row) ? column.cell(row) : "unknown") })),
];
