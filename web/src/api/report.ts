// The planner's report of one generation.
import type { Tier } from "./admin";
import type { Source } from "./query";

export interface Report {
  queries: QueryReport[] | null;
  summaries?: SummaryReport[];
  tiers?: TierReport[];
  difference?: Difference;
}

export interface QueryReport {
  name: string;
  expr: string;
  /** Valid PromQL that expr stands for, if expr holds a dashboard's variables. */
  form?: string;
  /** The least step that form is planned for. */
  step?: number;
  origin?: string;
  served: Source | "agents";
  reason?: string;
  notes?: string[];
  bound: number;
  operators?: Operator[];
}

export interface Operator {
  summary: number;
  tier: Tier;
  does: string;
  why: string;
  bytes: number;
  reserved_bytes: number;
  network_bytes_per_second: number;
}

export interface SummaryReport {
  text: string;
  groups: number;
  basis: string;
  queries: number;
  engines: string[] | null;
}

export interface TierReport {
  tier: Tier;
  nodes: number;
  budget_bytes: number;
  predicted_bytes: number;
  reserved_bytes: number;
}

export interface Difference {
  generation: number;
  added?: string[];
  removed?: string[];
  changed?: string[];
  same: number;
}
