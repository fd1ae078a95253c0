import type { Labels } from "./api/query";

const numbers = (options: Intl.NumberFormatOptions) => new Intl.NumberFormat("en-US", options).format;
const threeDigits = numbers({ maximumSignificantDigits: 3 });
const sixDigits = numbers({ maximumSignificantDigits: 6, maximumFractionDigits: 0, roundingPriority: "morePrecision" });
const scientific = numbers({ notation: "scientific", maximumSignificantDigits: 6 });

const toward = (roundingMode: "floor" | "ceil") =>
  numbers({ maximumSignificantDigits: 6, roundingMode, useGrouping: false });
const [down, up] = [toward("floor"), toward("ceil")];

export const count = numbers({ maximumFractionDigits: 0 });
const inWords = numbers({ notation: "compact", maximumSignificantDigits: 6 });
/** With SI prefixes, since the B of "390B", for billion, reads as bytes. */
export const compact = (v: number) => inWords(v).replace("K", "k").replace("B", "G");
/** Rounds up, so that a bound is never shown tighter than it is. */
export const percentUp = numbers({ style: "percent", maximumSignificantDigits: 3, roundingMode: "expand" });
/** Rounds down, so that 100% means all. */
export const percentDown = numbers({ style: "percent", roundingMode: "trunc" });

export const percent = numbers({ style: "percent", minimumFractionDigits: 1, maximumFractionDigits: 1 });

export const plural = (n: number, one: string, many = `${one}s`) => `${count(n)} ${n === 1 ? one : many}`;

export function value(v: number): string {
  if (!Number.isFinite(v)) return Number.isNaN(v) ? "NaN" : v > 0 ? "+Inf" : "-Inf";
  return v !== 0 && (Math.abs(v) < 1e-5 || Math.abs(v) >= 1e15) ? scientific(v) : sixDigits(v);
}

/** Rounds outward, so that the text still holds all that the interval does. */
export function between(low: number, high: number): string {
  const [from, to] = [down(low), up(high)].map((text) => value(Number(text.replace("∞", "Infinity"))));
  return `${from} to ${to}`;
}

export function bytes(n: number): string {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  const scaled = n / 1024 ** power;
  return `${scaled >= 100 ? count(scaled) : threeDigits(scaled)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** A length of time in milliseconds, rounded for reading. */
export function duration(ms: number): string {
  const s = ms / 1000;
  if (s < 1) return `${Math.round(Math.max(ms, 0))} ms`;
  if (s < 120) return `${s.toFixed(s < 10 ? 1 : 0)} s`;
  if (s < 7200) return `${Math.round(s / 60)} min`;
  return s < 172_800 ? `${Math.round(s / 3600)} h` : `${Math.round(s / 86_400)} d`;
}

/** A sum of seconds, in one unit so that a column of them can be compared. */
export const seconds = (s: number) => `${s >= 100 ? count(s) : threeDigits(Math.round(s * 1000) / 1000)} s`;

/** How a time lies to the present. */
export const ago = (at: number, now: number) => `${duration(Math.abs(now - at))} ${at > now ? "ahead" : "ago"}`;

/** A date and time in UTC. */
export const timestamp = (ms: number) => new Date(ms).toISOString().slice(0, 19).replace("T", " ");

export const clock = (ms: number) => timestamp(ms).slice(11);

const quote = (text: string) =>
  JSON.stringify(text).replace(/[\u202a-\u202e\u2066-\u2069]/g, (mark) => `\\u${mark.charCodeAt(0).toString(16)}`);

/** A series as a PromQL selector. Control characters and direction marks are escaped, so that they show and do nothing. */
export function selector({ __name__: name = "", ...labels }: Labels): string {
  const plain = (text: string) => /^[a-zA-Z_:][\w:]*$/.test(text);
  const parts = Object.entries(labels).map(([k, v]) => `${plain(k) ? k : quote(k)}=${quote(v)}`);
  if (name && !plain(name)) return `{${[quote(name), ...parts].join(", ")}}`;
  return name && parts.length === 0 ? name : `${name}{${parts.join(", ")}}`;
}
