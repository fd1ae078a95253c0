import { call } from "../api/http";
import { clock, count } from "../format";
import { useLoad } from "../load";
import { useChoice } from "../route";
import { useFilter } from "../ui/filter";
import { Choice, Fact, Live, Section } from "../ui/parts";
import { numberColumn, Table, textColumn } from "../ui/table";

interface Count {
  name: string;
  value: number;
  growth: number;
}

interface TSDBStatus {
  headStats: { numSeries: number; seriesGrowth: number };
  seriesCountByMetricName: Count[];
  labelValueCountByLabelName: Count[];
  seriesCountBySource: Count[];
  seriesCountByTeam: Count[];
  growthSince?: number;
}

const listed = 100;
const teamsListed = 10_000;

async function getSeries(order: string, signal: AbortSignal): Promise<TSDBStatus> {
  const reply = await call<{ data: TSDBStatus }>(
    `api/v1/status/tsdb?limit=${listed}&team_limit=${teamsListed}&sort=${order}`,
    { signal },
  );
  return reply.data;
}

const signed = (n: number) => (n > 0 ? `+${count(n)}` : count(n));

interface RankingProps {
  of: string;
  unit?: string;
  order: string;
  rows: Count[];
  /** How many rows were asked for. */
  most?: number;
  empty?: string;
}

function Ranking({ of, unit = "Series", rows, order, most = listed, empty }: RankingProps) {
  const noun = of.toLowerCase();
  const [matches, filter, typed] = useFilter(rows, (row) => row.name, `Filter ${noun}s`, noun);
  const tools = rows.length > 0 && (
    <>
      {rows.length >= most && <span class="muted">Only the first {count(most)} are listed.</span>}
      {filter}
    </>
  );
  return (
    <Section title={`${of}s`} tools={tools}>
      <Table<Count>
        columns={[
          { ...textColumn(of, (row) => row.name), kind: "wide" },
          numberColumn(unit, (row) => row.value, count),
          numberColumn("Growth", (row) => row.growth, signed),
        ]}
        rows={matches}
        chosenBy={`${order} ${typed}`}
        pageSize={10}
        empty={rows.length > 0 ? undefined : (empty ?? `No ${noun} has recent series.`)}
      />
    </Section>
  );
}

const orders = [
  ["value", "Largest"],
  ["growth", "Fastest growing"],
] as const;

export function SeriesPage() {
  const [order, setOrder] = useChoice("sort", ["value", "growth"]);
  const series = useLoad((signal) => getSeries(order, signal), [order], 30_000);
  return (
    <Live of={series}>
      {(s) => (
        <>
          <Section title="Totals" tools={<Choice label="Order" options={orders} value={order} onChange={setOrder} />}>
            <dl class="facts">
              <Fact name="Series of the last hour">{count(s.headStats.numSeries)}</Fact>
              <Fact name="Growth">
                {s.growthSince ? `${signed(s.headStats.seriesGrowth)} since ${clock(s.growthSince)}` : "Not known yet"}
              </Fact>
            </dl>
          </Section>
          <Ranking of="Metric" order={order} rows={s.seriesCountByMetricName} />
          <Ranking of="Label" unit="Values" order={order} rows={s.labelValueCountByLabelName} />
          <Ranking of="Source" order={order} rows={s.seriesCountBySource} />
          <Ranking
            of="Team"
            order={order}
            rows={s.seriesCountByTeam}
            most={teamsListed}
            empty="No recent series has a team. Have senders add the label team, or name another with terrace store limits."
          />
        </>
      )}
    </Live>
  );
}
