import { call } from "../api/http";
import { clock, count } from "../format";
import { useLoad } from "../load";
import { useChoice } from "../route";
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

async function getSeries(order: string, signal: AbortSignal): Promise<TSDBStatus> {
  const reply = await call<{ data: TSDBStatus }>(`api/v1/status/tsdb?limit=${listed}&sort=${order}`, { signal });
  return reply.data;
}

const signed = (n: number) => (n > 0 ? `+${count(n)}` : count(n));

const Ranking = ({ of, unit = "Series", rows, order }: { of: string; unit?: string; order: string; rows: Count[] }) => (
  <Section title={`${of}s`}>
    <Table<Count>
      columns={[
        { ...textColumn(of, (row) => row.name), kind: "wide" },
        numberColumn(unit, (row) => row.value, count),
        numberColumn("Growth", (row) => row.growth, signed),
      ]}
      rows={rows}
      chosenBy={order}
      pageSize={10}
      empty={`No ${of.toLowerCase()} has recent series.`}
    />
  </Section>
);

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
          <Ranking of="Team" order={order} rows={s.seriesCountByTeam} />
        </>
      )}
    </Live>
  );
}
