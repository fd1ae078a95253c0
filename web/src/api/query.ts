// The Prometheus query API, with Terrace's extra object. Its times are seconds.
import { call, now } from "./http";

export type Source = "summary" | "mixed" | "raw";
export type Labels = Record<string, string>;
export type Point = [time: number, value: string];
export type HistogramPoint = [time: number, value: { count: string; sum: string }];

export interface Bound {
  relative: number;
  absolute: number;
}

export interface RangeSeries {
  metric: Labels;
  values?: Point[];
  histograms?: HistogramPoint[];
}

export type Data =
  | { resultType: "matrix"; result: RangeSeries[] }
  | { resultType: "vector"; result: { metric: Labels; value?: Point; histogram?: HistogramPoint }[] }
  | { resultType: "scalar" | "string"; result: Point };

interface Reply {
  data: Data;
  warnings?: string[];
  infos?: string[];
  terrace: {
    source: Source;
    generation?: number;
    /** Where raw samples were read, if any were. */
    via?: string;
    error: Bound;
    evaluated_at: number;
    as_of: number;
    sources_behind: number;
    sources_silent?: number;
    reason?: string;
  };
}

/** The steps of a range query, in milliseconds. */
export interface Steps {
  start: number;
  end: number;
  step: number;
}

export interface Answer extends Reply {
  /** Absent for an instant query. */
  steps?: Steps;
  /** When it was asked by the engine's clock, and how long it took, in milliseconds. */
  asked: number;
  took: number;
  /** The most series that were asked for. */
  limit: number;
}

// These keep an answer within what a browser tab holds with ease.
const maxInstantSeries = 50_000;
const maxRangePoints = 2_000_000;

/** Asks for some steps, for one time in milliseconds, or for the present. */
export async function ask(
  query: string,
  when: Steps | number | undefined,
  source: string,
  signal: AbortSignal,
): Promise<Answer> {
  const steps = typeof when === "object" ? when : undefined;
  const points = steps && (steps.end - steps.start) / steps.step + 1;
  const limit = points ? Math.min(maxInstantSeries, Math.ceil(maxRangePoints / points)) : maxInstantSeries;
  const body = new URLSearchParams({ query, limit: String(limit) });
  const times = typeof when === "number" ? { time: when } : { ...steps };
  for (const [name, ms] of Object.entries(times)) body.set(name, String(ms / 1000));
  body.set("draw", "true");
  if (source) body.set("source", source);

  const started = performance.now();
  const reply = await call<Reply>(steps ? "api/v1/query_range" : "api/v1/query", { method: "POST", body, signal });
  const took = performance.now() - started;
  return { ...reply, steps, asked: now() - took, took, limit };
}
