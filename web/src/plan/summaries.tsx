import type { SummaryStatus } from "../api/admin";
import { bytes, count, percentDown } from "../format";
import { useFilter } from "../ui/filter";
import { Section } from "../ui/parts";
import { numberColumn, Table, type Column } from "../ui/table";

const sizes = (name: string, of: "memory" | "disk"): Column<SummaryStatus>[] => [
  numberColumn(name, (s) => s.real[of], bytes),
  numberColumn(
    `${name}, predicted`,
    (s) => s.predicted[of],
    (n) => (n > 0 ? bytes(n) : "–"),
  ),
];

/** Names a few engines, and counts more. */
export const enginesOf = (ids: string[]) => (ids.length > 3 ? `${count(ids.length)} engines` : ids.join(", "));

const columns: Column<SummaryStatus>[] = [
  { name: "Summary", kind: "wide", cell: (s) => <code>{s.text}</code> },
  { name: "Held by", cell: (s) => <span title={s.holders?.join(", ")}>{enginesOf(s.holders ?? [])}</span> },
  numberColumn("Partitions", (s) => s.partitions, count),
  numberColumn("History", (s) => s.progress, percentDown),
  ...sizes("Memory", "memory"),
  ...sizes("Disk", "disk"),
];

/** Where each summary is now, and what one copy takes beside what was predicted. */
export function Summaries({ summaries }: { summaries: SummaryStatus[] }) {
  const size = (s: SummaryStatus) => s.real.memory + s.real.disk;
  const largestFirst = summaries.toSorted((a, b) => size(b) - size(a));
  const [matches, filter] = useFilter(
    largestFirst,
    (s) => `${s.text} ${s.holders?.join(" ")}`,
    "Filter summaries",
    "summary",
  );
  return (
    <Section title="Summaries, largest first" tools={filter}>
      <Table columns={columns} rows={matches} pageSize={10} />
    </Section>
  );
}
