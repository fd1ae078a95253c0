import type { Gap, Log } from "../api/admin";
import { bytes, count, timestamp } from "../format";
import { Badge, Section } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";

const isCatalog = (l: Log) => l.log < 0;
const stateOf = (l: Log) => (l.down ? "does not answer" : l.gaps?.length ? "has a gap" : "up");
const stateTone = { "does not answer": "bad", "has a gap": "warn", up: "good" } as const;

function lost(log: Log, gap: Gap): string {
  if (isCatalog(log)) return "May lack changes of the plan or the nodes";
  return `May lack samples ${gap.From > 0 ? `from ${timestamp(gap.From)}` : "up"} to ${timestamp(gap.To)}`;
}

function Gaps({ log }: { log: Log }) {
  if (!log.gaps?.length) return <>{log.down ? "unknown" : "none"}</>;
  return log.gaps.map((gap) => (
    <div title={gap.Detail}>
      {lost(log, gap)}{" "}
      <span class="muted">
        ({gap.Cause}, <code>{gap.ID}</code>)
      </span>
    </div>
  ));
}

/** A figure that only a log of samples has, and only once it has answered. */
const sizeColumn = (name: string, key: (l: Log) => number, show: (n: number) => string): Column<Log> => ({
  ...numberColumn(name, key, show),
  cell: (l) => (isCatalog(l) || !l.owner.ID ? "–" : show(key(l))),
});

const columns: Column<Log>[] = [
  textColumn("Log", (l) => (isCatalog(l) ? "catalog" : String(l.log))),
  { name: "State", key: stateOf, cell: (l) => <Badge tone={stateTone[stateOf(l)]}>{stateOf(l)}</Badge> },
  textColumn("Owner", (l) => l.owner.ID || "unknown"),
  sizeColumn("Sources", (l) => l.sources, count),
  sizeColumn("Series", (l) => l.series, count),
  sizeColumn("Blocks", (l) => l.block_bytes, bytes),
  { name: "Gaps", kind: "wide", cell: (l) => <Gaps log={l} /> },
];

export function StoreLogs({ logs }: { logs: Log[] }) {
  const worstFirst = logs.toSorted((a, b) => stateOf(a).localeCompare(stateOf(b)));
  return (
    <Section title="Logs of the raw store">
      <Table columns={columns} rows={worstFirst} empty="None has answered yet." />
    </Section>
  );
}
