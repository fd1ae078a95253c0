// Times and durations are milliseconds.
import type { Steps } from "../api/query";
import { timestamp } from "../format";

const units = { w: 604_800_000, d: 86_400_000, h: 3_600_000, m: 60_000, s: 1000 };

/** Reads a duration such as 90s or 1h30m. */
export function parseDuration(text: string): number {
  const match = /^(?:(\d+)w)?(?:(\d+)d)?(?:(\d+)h)?(?:(\d+)m)?(?:(\d+)s)?$/.exec(text.trim());
  const ms = Object.values(units).reduce((sum, unit, i) => sum + unit * Number(match?.[i + 1] ?? 0), 0);
  if (ms === 0) throw new Error(`“${text}” is not a duration. Write one such as 30s, 15m, 1h30m, 2d or 1w.`);
  return ms;
}

export function formatDuration(ms: number): string {
  const [name, unit] = Object.entries(units).find(([, unit]) => ms % unit === 0) ?? ["s", units.s];
  return `${Math.ceil(ms / unit)}${name}`;
}

/** Reads a time in UTC. */
export function parseTime(text: string): number {
  const match = /^(\d{4}-\d\d-\d\d)[ T](\d\d:\d\d(?::\d\d)?)Z?$/.exec(text.trim());
  const ms = match ? Date.parse(`${match[1]}T${match[2]}Z`) : NaN;
  // Date.parse carries a day that does not exist, such as 31 February, into the next month.
  if (Number.isNaN(ms) || timestamp(ms).slice(0, 10) !== match?.[1])
    throw new Error(`“${text}” is not a time. Write one in UTC, such as 2027-01-05 14:30.`);
  return ms;
}

/** A field's text, unless it is empty or spells out its default, such as "now". */
export const unless = (placeholder: string, text = "") => (text.toLowerCase() === placeholder ? "" : text);

/** The steps that Grafana rounds to, from its default least one. A plan serves them all by default. */
const grafanaSteps = "15s 20s 30s 1m 2m 5m 10m 15m 20m 30m 1h 2h 3h 6h 12h 1d".split(" ").map(parseDuration);

/** The step to ask with, if the automatic ones could fall between those that a query is planned for. */
export const stepToPin = (planned?: number) =>
  planned && planned > Math.min(...grafanaSteps) ? formatDuration(planned) : undefined;

/** Fixed, and not the window's width, so that a shared link asks the same question on every screen. */
const wantedPoints = 360;

function stepFor(range: number): number {
  const distance = (step: number) => Math.abs(step - range / wantedPoints);
  return grafanaSteps.reduce((best, step) => (distance(step) <= distance(best) ? step : best));
}

/** Rounds both ends down to a multiple of the step, as Grafana does. Only such steps fall on panes. */
export function alignedSteps(end: number, range: number, step = stepFor(range)): Steps {
  const floor = (t: number) => Math.floor(t / step) * step;
  return { start: floor(end - range), end: floor(end), step };
}
