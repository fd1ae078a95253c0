import { useMemo, useState } from "preact/hooks";
import { getSourceLabels } from "../api/admin";
import type { Bound, RangeSeries, Steps } from "../api/query";
import { count, plural, timestamp, value } from "../format";
import { useLoad } from "../load";
import { href, useChoice, useParam, type Params } from "../route";
import { useFilter } from "../ui/filter";
import { Choice, Notice, Section } from "../ui/parts";
import { numberColumn, Table, type Column } from "../ui/table";
import { interval, isExact } from "./bound";
import { bySource, outlineOf } from "./drill";
import { colourOf, linesOf, timesOf, type Line } from "./lines";
import { Plot, type Cursor } from "./plot";

const caps = ["10", "50", "200"] as const;

const Swatch = ({ colour }: { colour?: string }) => <span class="swatch" style={{ background: colour ?? "" }} />;

interface Props {
  series: RangeSeries[];
  steps: Steps;
  /** The last step that was evaluated, which lag can put before the last that was asked for. */
  lastStep: number;
  bound: Bound;
  /** Those that the series were asked with. */
  settings: Params;
  onZoom: (start: number, end: number) => void;
}

export function Graph({ series, steps, lastStep, bound, settings, onZoom }: Props) {
  const outline = useMemo(() => outlineOf(settings.expr ?? ""), [settings.expr]);
  const sourceLabels = useLoad(getSourceLabels, []).data;
  const times = useMemo(() => timesOf(steps), [steps]);
  const lines = useMemo(() => linesOf(series, steps, lastStep), [series, steps, lastStep]);
  const histograms = useMemo(() => series.filter((s) => s.histograms).length, [series]);
  const [matches, filter, typed] = useFilter(lines, (line) => line.name, "Filter series");
  const [cap, setCap] = useChoice("draw", caps);
  const [alone, setAlone] = useParam("alone");
  const [cursor, setCursor] = useState<Cursor>();

  const drawn = useMemo(() => {
    const one = matches.find((line) => line.name === alone);
    const chosen = one ? [one] : matches.slice(0, Number(cap));
    // Colours go by name and not by rank, so that lines keep theirs from one refresh to the next.
    return new Map(chosen.toSorted((a, b) => (a.name < b.name ? -1 : 1)).map((line, i) => [line, colourOf(i)]));
  }, [matches, cap, alone]);

  const pointed = cursor && times[cursor.step];
  const toggle = (name: string) => setAlone(name === alone ? "" : name);
  const columns: Column<Line>[] = [
    {
      name: "Series",
      kind: "wide",
      key: (line) => line.name,
      cell: (line) => (
        <button type="button" class="series" aria-pressed={line.name === alone} onClick={() => toggle(line.name)}>
          <Swatch colour={drawn.get(line)} />
          <code>{line.name}</code>
        </button>
      ),
    },
    numberColumn("Min", (line) => line.min, value),
    numberColumn("Max", (line) => line.max, value),
    {
      ...numberColumn<Line>("Last", (line) => line.last, value),
      cell: ({ last, ended }) =>
        ended === undefined ? value(last) : <span class="muted">ended {timestamp(ended)}</span>,
    },
  ];
  if (!isExact(bound)) columns.push({ name: "Bounds on last", kind: "number", cell: (l) => interval(l.last, bound) });
  if (outline && sourceLabels?.length) {
    const link = (line: Line) => {
      const drilled = bySource(outline, line.labels, sourceLabels);
      return drilled && <a href={href("query", { ...settings, expr: drilled })}>Its hosts</a>;
    };
    columns.push({ name: "More", cell: link });
  }
  const pointedValue = cursor?.line?.values[cursor.step] ?? undefined;

  const tools = (
    <>
      <span class="muted">
        {drawn.size < lines.length ? `Drawing ${count(drawn.size)} of ` : ""}
        {plural(lines.length, "series", "series")}
        {drawn.size > 1 && drawn.size < matches.length && ", by highest peak"}
      </span>
      {lines.length > Number(caps[0]) && (
        <Choice label="Most series to draw" options={caps.map((n) => [n, n])} value={cap} onChange={setCap} />
      )}
      {filter}
    </>
  );
  return (
    <Section title="Graph" tools={tools}>
      {histograms > 0 && (
        <Notice tone="info" title={`Native histograms are not drawn (${plural(histograms, "series", "series")}).`}>
          Use histogram_quantile or histogram_count, or see the table.
        </Notice>
      )}
      <Plot times={times} lines={drawn} bound={bound} onCursor={setCursor} onZoom={onZoom} />
      <p class="readout">
        {pointed === undefined ? (
          `${isExact(bound) ? "" : "The exact value lies in the shaded band, which may be thinner than the line. "}Drag to zoom. Click a series to draw it alone.`
        ) : (
          <span>{timestamp(pointed)}</span>
        )}
        {cursor?.line && pointedValue !== undefined && (
          <>
            <Swatch colour={drawn.get(cursor.line)} />
            <strong>{value(pointedValue)}</strong>
            {!isExact(bound) && <span>({interval(pointedValue, bound)})</span>}
            <code>{cursor.line.name}</code>
          </>
        )}
      </p>
      <Table columns={columns} rows={matches} chosenBy={typed} pageSize={10} empty="No series to draw." />
    </Section>
  );
}
