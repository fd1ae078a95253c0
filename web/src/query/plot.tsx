import { useLayoutEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import type { Bound } from "../api/query";
import { compact, timestamp, value } from "../format";
import { useThemeChanges } from "../theme";
import { isExact, least, most } from "./bound";
import type { Line } from "./lines";

const height = 320;

export interface Cursor {
  step: number;
  /** The line nearest the pointer, if one is near. */
  line?: Line;
}

interface Props {
  times: number[];
  /** The lines to draw, each with its colour. */
  lines: ReadonlyMap<Line, string>;
  bound: Bound;
  onCursor: (cursor: Cursor | undefined) => void;
  onZoom: (start: number, end: number) => void;
}

/** The lines come first. If the answer is approximate, the upper edges of their bands follow, and then the lower. */
function layers({ times, lines, bound }: Props) {
  const data: uPlot.AlignedData = [times];
  const series: uPlot.Series[] = [{}];
  const add = (edge: (v: number) => number, style: (colour: string) => uPlot.Series) => {
    for (const [line, colour] of lines) {
      data.push(line.values.map((v) => (v !== null && Number.isFinite(edge(v)) ? edge(v) : null)));
      series.push(style(colour));
    }
  };
  add(Number, (stroke) => ({ stroke, width: 1.25, points: { show: false, size: 4, fill: stroke, filter: isolated } }));
  if (isExact(bound)) return { data, series };
  for (const edge of [most, least]) {
    add(
      (v) => edge(v, bound),
      () => ({ width: 0, points: { show: false } }),
    );
  }
  const bands = [...lines.values()].map((colour, i): uPlot.Band => {
    return { series: [1 + lines.size + i, 1 + 2 * lines.size + i], fill: `${colour}40` };
  });
  return { data, series, bands };
}

/** A point with no neighbour makes no line, so it gets a dot. */
const isolated: uPlot.Series.Points.Filter = (plot, index) => {
  const values = Array.from(plot.data[index] ?? []);
  return values.flatMap((v, i) => (v != null && values[i - 1] == null && values[i + 1] == null ? [i] : []));
};

function nearest(plot: uPlot, lines: Iterable<Line>, step: number): Line | undefined {
  let best: Line | undefined;
  let reach = 30;
  for (const line of lines) {
    const distance = Math.abs(plot.valToPos(line.values[step] ?? NaN, "y") - (plot.cursor.top ?? NaN));
    if (distance < reach) [best, reach] = [line, distance];
  }
  return best;
}

/** Makes an axis as wide as its widest label, which could otherwise lose its sign. */
function fitting(font: string): uPlot.Axis.Size {
  const ruler = new OffscreenCanvas(1, 1).getContext("2d");
  if (ruler) ruler.font = font;
  const margin = 14;
  return (_, labels) =>
    Math.max(68, ...(labels ?? []).map((l) => Math.ceil(ruler?.measureText(l).width ?? 0) + margin));
}

function axes(host: HTMLElement): uPlot.Axis[] {
  // The host's own colours are those of the labels and of the grid.
  const { color, borderTopColor, fontFamily } = getComputedStyle(host);
  const rule = { stroke: borderTopColor, width: 1 };
  const shared = { stroke: color, font: `11px ${fontFamily}`, grid: rule, ticks: { ...rule, size: 4 } };
  const timeLabel = (t: number, spacing: number) =>
    t % 86_400_000 === 0 ? timestamp(t).slice(5, 10) : timestamp(t).slice(11, spacing < 60_000 ? 19 : 16);
  const valueLabel = (v: number) => (Math.abs(v) >= 1e4 && Math.abs(v) < 1e15 ? compact(v) : value(v));
  return [
    { ...shared, size: 28, space: 80, values: (_, ticks, _a, _s, spacing) => ticks.map((t) => timeLabel(t, spacing)) },
    { ...shared, size: fitting(shared.font), values: (_, ticks) => ticks.map(valueLabel) },
  ];
}

export function Plot(props: Props) {
  const host = useRef<HTMLDivElement>(null);
  const latest = useRef(props);
  latest.current = props;
  const theme = useThemeChanges();

  useLayoutEffect(() => {
    const element = host.current;
    if (!element) return;
    const { data, series, bands } = layers(props);
    const follow = (plot: uPlot) => {
      const step = plot.cursor.idx;
      latest.current.onCursor(step == null ? undefined : { step, line: nearest(plot, props.lines.keys(), step) });
    };
    const zoom = (plot: uPlot) => {
      const { left, width } = plot.select;
      if (width > 5) latest.current.onZoom(plot.posToVal(left, "x"), plot.posToVal(left + width, "x"));
    };
    const options: uPlot.Options = {
      width: element.clientWidth,
      height,
      ms: 1,
      // Snapping to pixels would move a line off the middle of a thin band.
      pxAlign: false,
      tzDate: (t) => uPlot.tzDate(new Date(t), "Etc/UTC"),
      series,
      bands,
      axes: axes(element),
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { setScale: false } },
      hooks: { setCursor: [follow], setSelect: [zoom] },
    };
    const plot = new uPlot(options, data, element);
    const resizes = new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height }));
    resizes.observe(element);
    return () => {
      resizes.disconnect();
      plot.destroy();
    };
  }, [props.times, props.lines, props.bound, theme]);

  return <div class="plot" ref={host} role="img" aria-label="Graph of the series in the table below" />;
}
