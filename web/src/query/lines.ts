import type { Labels, RangeSeries, Steps } from "../api/query";
import { selector } from "../format";

/** One series of a graph. */
export interface Line {
  name: string;
  labels: Labels;
  /** One for each step; null where the series is absent. */
  values: (number | null)[];
  min: number;
  max: number;
  /** The value at the last step. If the series is absent there, it is NaN, and ended is the time of its last value. */
  last: number;
  ended?: number;
}

export const timesOf = ({ start, end, step }: Steps) =>
  Array.from({ length: (end - start) / step + 1 }, (_, i) => start + i * step);

/** Returns the series that have floats, highest peak first. */
export function linesOf(all: RangeSeries[], steps: Steps, lastStep: number): Line[] {
  const length = timesOf(steps).length;
  const lines = all.flatMap(({ metric, values: points }) => {
    if (!points) return [];
    const values = new Array<number | null>(length).fill(null);
    const line: Line = { name: selector(metric), labels: metric, values, min: NaN, max: NaN, last: NaN };
    for (const [time, text] of points) {
      const v = parseValue(text);
      values[Math.round((time * 1000 - steps.start) / steps.step)] = line.last = v;
      if (v < line.min || Number.isNaN(line.min)) line.min = v;
      if (v > line.max || Number.isNaN(line.max)) line.max = v;
    }
    const lastSeen = Math.round((points.at(-1)?.[0] ?? 0) * 1000);
    return [lastSeen < lastStep ? { ...line, last: NaN, ended: lastSeen } : line];
  });
  const peak = (line: Line) => (Number.isNaN(line.max) ? -Infinity : line.max);
  return lines.sort((a, b) => peak(b) - peak(a) || 0);
}

export const parseValue = (text: string) => Number(text.replace("Inf", "Infinity"));

/** Mid-tones, which read on both themes. */
const palette = [
  "#3987e5",
  "#e0762b",
  "#22a06b",
  "#d6558f",
  "#8f73e0",
  "#b9960c",
  "#1aa3b8",
  "#dc5050",
  "#7a9a2e",
  "#8a8f9c",
];

export const colourOf = (place: number) => palette[place % palette.length] ?? "#8a8f9c";
