import type { Bound } from "../api/query";
import { between } from "../format";

export const isExact = (bound: Bound) => bound.relative === 0 && bound.absolute === 0;

/**
 * The least that the exact value can be. The bound is relative to the exact value, not to the returned one:
 * |v − exact| ≤ relative·|exact| + absolute. So the interval is not symmetric about v.
 */
export function least(v: number, { relative, absolute }: Bound): number {
  const edge = v - absolute;
  return edge >= 0 ? edge / (1 + relative) : edge / Math.max(0, 1 - relative);
}

export const most = (v: number, bound: Bound) => 0 - least(-v, bound);

export const interval = (v: number, bound: Bound) =>
  Number.isFinite(v) ? between(least(v, bound), most(v, bound)) : "";
