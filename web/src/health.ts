export type Tone = "good" | "warn" | "bad" | "info" | "plain";

/** The default max_lag. */
export const maxLag = 60_000;

/** Past the default max_lag answers come from raw. A healthy round comes at least every 15 seconds. */
export const lagTone = (ms: number): Tone => (ms >= maxLag ? "bad" : ms >= 30_000 ? "warn" : "plain");

export const memoryTone = (used: number, budget: number): Tone =>
  used > budget ? "bad" : used > 0.9 * budget ? "warn" : "info";

export const sourceTone = { summary: "good", agents: "info", mixed: "warn", raw: "plain" } as const satisfies Record<
  string,
  Tone
>;
