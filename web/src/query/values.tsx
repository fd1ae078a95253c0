import { useMemo } from "preact/hooks";
import type { Bound, Data, HistogramPoint, Labels, Point } from "../api/query";
import { plural, selector, timestamp } from "../format";
import { useFilter } from "../ui/filter";
import { Section } from "../ui/parts";
import { Table, textColumn, type Column } from "../ui/table";
import { interval, isExact } from "./bound";
import { parseValue } from "./lines";

interface Row {
  name: string;
  time: number;
  /** The value as the engine wrote it, with every digit. */
  text: string;
  number: number;
}

function rowsOfSeries(metric: Labels, points: (Point | HistogramPoint | undefined)[]): Row[] {
  const name = selector(metric);
  return points
    .filter((point) => point !== undefined)
    .map(([time, v]) =>
      typeof v === "string"
        ? { name, time, text: v, number: parseValue(v) }
        : { name, time, text: `count ${v.count}, sum ${v.sum}`, number: NaN },
    );
}

function rowsOf(data: Data): Row[] {
  switch (data.resultType) {
    case "vector":
      return data.result.flatMap((s) => rowsOfSeries(s.metric, [s.value, s.histogram]));
    case "matrix":
      return data.result.flatMap((s) => rowsOfSeries(s.metric, [...(s.values ?? []), ...(s.histograms ?? [])]));
    default:
      return rowsOfSeries({ __name__: data.resultType }, [data.result]);
  }
}

/** The answer to an instant query, one row for each value. */
export function Values({ data, bound }: { data: Data; bound: Bound }) {
  const rows = useMemo(() => rowsOf(data), [data]);
  const [matches, filter, typed] = useFilter(rows, (row) => row.name, "Filter series");
  const columns: Column<Row>[] = [
    { name: "Series", kind: "wide", key: (row) => row.name, cell: (row) => <code>{row.name}</code> },
  ];
  if (data.resultType === "matrix") columns.push(textColumn("Time", (row) => timestamp(row.time * 1000)));
  columns.push({ name: "Value", kind: "number", key: (row) => row.number, cell: (row) => row.text });
  if (!isExact(bound)) {
    columns.push({ name: "Bounds", kind: "number", cell: (row) => interval(row.number, bound) });
  }
  const tools = (
    <>
      <span class="muted">{plural(rows.length, "value")}</span>
      {filter}
    </>
  );
  return (
    <Section title="Table" tools={tools}>
      <Table columns={columns} rows={matches} chosenBy={typed} pageSize={50} />
    </Section>
  );
}
