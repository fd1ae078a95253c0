import type { Fleet, Region, Shard } from "../api/admin";
import { duration, plural } from "../format";
import { lagTone, type Tone } from "../health";
import { href, type Params } from "../route";
import { Section } from "../ui/parts";
import { Table, type Column } from "../ui/table";
import { regionName, tallyColumns } from "./tally";

export function condition(s: Shard): [Tone, string] {
  if (!s.served_by) return ["bad", "no aggregator reports on it"];
  if (s.unreported) return ["bad", "its log does not answer"];
  const tone = lagTone(s.lag) === "bad" ? "bad" : s.late > 0 || lagTone(s.lag) === "warn" ? "warn" : "good";
  return [tone, `${plural(s.late, "late agent")}, lag ${duration(s.lag)}`];
}

/** One cell for each shard, in a fixed order. The table of shards has the same facts as text. */
const ShardMap = ({ shards }: { shards: Shard[] }) => (
  <span class="cells" aria-hidden="true">
    {shards
      .toSorted((a, b) => a.shard - b.shard)
      .map((s) => {
        const [tone, text] = condition(s);
        return <span class={tone} title={`Shard ${s.shard}: ${text}`} />;
      })}
  </span>
);

export function Regions({ fleet, params }: { fleet: Fleet; params: Params }) {
  const shardsOf = (r: Region) => fleet.shards.filter((s) => s.region === r.region);
  const columns: Column<Region>[] = [
    {
      name: "Region",
      key: (r) => r.region,
      cell: (r) => (
        <a
          href={href("fleet", { ...params, region: regionName(r.region) })}
          aria-current={regionName(r.region) === params.region}
        >
          {regionName(r.region)}
        </a>
      ),
    },
    ...tallyColumns<Region>(),
    { name: "Shards", kind: "wide", cell: (r) => <ShardMap shards={shardsOf(r)} /> },
  ];
  const key = (
    <span class="cells muted">
      <span class="good" /> well <span class="warn" /> late agents, or 30 s of lag <span class="bad" /> unreported, or
      60 s
    </span>
  );
  return (
    <Section title="Regions" tools={key}>
      <Table columns={columns} rows={fleet.regions} />
    </Section>
  );
}
