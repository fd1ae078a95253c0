import { useEffect, useState } from "preact/hooks";
import { now } from "./api/http";

export interface Loaded<T> {
  /** The last success, and when it came. It outlives a later failure. */
  data?: T;
  at?: number;
  /** Set if the last try failed, with the engine's own words if the error puts them another way. */
  error?: string;
  detail?: string;
  busy: boolean;
  /** The try under way has taken so long that the data is no longer current. */
  overdue?: boolean;
}

const overdueAfter = 5000;

/**
 * Loads whenever keys change, and then again `every` milliseconds after each try while the tab is visible.
 * One load runs at a time, and an overtaken one is cancelled, so an old reply never replaces a newer.
 */
export function useLoad<T>(
  load: (signal: AbortSignal) => Promise<T>,
  keys: readonly (string | number | undefined)[],
  every = 0,
): Loaded<T> {
  const [state, setState] = useState<Loaded<T>>({ busy: true });
  useEffect(() => {
    const stop = new AbortController();
    const { signal } = stop;
    let timer = 0;
    const whenVisible = () => {
      if (!document.hidden) return void run();
      setState((s) => ({ ...s, busy: true }));
      document.addEventListener("visibilitychange", whenVisible, { once: true, signal });
    };
    const run = async () => {
      timer = setTimeout(() => setState((s) => ({ ...s, overdue: true })), overdueAfter);
      try {
        const data = await load(signal);
        if (!signal.aborted) setState({ data, at: now(), busy: false });
      } catch (cause) {
        const error = cause instanceof Error ? cause.message : String(cause);
        const detail = cause instanceof Error && typeof cause.cause === "string" ? cause.cause : undefined;
        if (!signal.aborted) setState((s) => ({ ...s, error, detail, busy: false, overdue: false }));
      }
      clearTimeout(timer);
      if (every > 0 && !signal.aborted) timer = setTimeout(whenVisible, every);
    };
    setState((s) => ({ ...s, busy: true }));
    void run();
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, [...keys, every]);
  return state;
}
