// The read-only routes of package admin. Times and durations are milliseconds, and sizes are bytes.
import { call } from "./http";
import type { Report } from "./report";

export const tiers = ["agent", "aggregator", "engine"] as const;
export type Tier = (typeof tiers)[number];

export interface Status {
  time: number;
  leader: string;
  /** Only the problems are known, since the controller has yet to reach the raw store. */
  catalog_unknown?: boolean;
  active: number;
  staged: number;
  generations: Generation[];
  tiers: TierStatus[];
  nodes: ClusterNode[];
  shards: number;
  fleet: Tally;
  lag: number;
  problems: { code: string; message: string; remedy: string }[];
}

export interface Generation {
  number: number;
  state: "staged" | "active" | "retired" | "aborted" | "void";
  reason: string;
  installed: number;
  activated?: number;
  queries: number;
  summaries: number;
  ready_summaries: number;
  progress: number;
  readiness?: { tier: Tier; ready: number; total: number }[];
}

/** All the memory of a process. The ceiling is 0 if the node has not reported one. */
export interface ProcessMemory {
  used: number;
  ceiling: number;
}

export interface TierStatus {
  tier: Tier;
  nodes: number;
  down: number;
  memory: number;
  budget: number;
  process?: ProcessMemory;
}

export interface ClusterNode {
  id: string;
  tier: Tier;
  region?: string;
  budget: number;
  draining?: boolean;
  down?: boolean;
  memory: number;
  process?: ProcessMemory;
  lag: number;
  shards?: number;
  summaries?: number;
}

export interface Tally {
  agents: number;
  sources: number;
  late: number;
  shared: number;
  lag: number;
  /** Shards that the three figures above leave out. */
  unreported?: number;
}

export interface Region extends Tally {
  region: string;
  shards: number;
}

export interface Shard extends Tally {
  shard: number;
  region: string;
  aggregators: string[] | null;
  served_by?: string;
  late_agents?: string[];
}

export interface Fleet {
  regions: Region[];
  shards: Shard[];
  total: number;
}

export interface Planned {
  generation: number;
  report: Report;
}

export interface Plans {
  active?: Planned;
  staged?: Planned;
}

export interface Fallback {
  query: string;
  reason: string;
  last: string;
  /** The active plan lacks a summary for it. */
  unplanned: boolean;
  count: number;
  failed: number;
  seconds: number;
}

/** Bounds a call, so that a hung engine shows as an error and not as a healthy page. */
const patience = 15_000;

const get = <Reply>(route: string, signal: AbortSignal) =>
  call<Reply>(`api/terrace/v1/${route}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(patience)]) });

/** Fails if the catalog is unknown. Its zeros would pass for an empty and healthy cluster. */
export async function getStatus(signal: AbortSignal): Promise<Status> {
  const status = await get<Status>("status", signal);
  if (status.catalog_unknown) throw new Error(status.problems.map((p) => `${p.message}. ${p.remedy}`).join(" "));
  return status;
}

export const getPlans = (signal: AbortSignal) => get<Plans>("plan", signal);

export const getFallbacks = async (signal: AbortSignal) => (await get<Fallback[] | null>("fallbacks", signal)) ?? [];

/** Returns every shard. One page holds those of about 60,000 agents. */
export async function getFleet(signal: AbortSignal): Promise<Fleet> {
  const limit = 500;
  const page = (offset: number) => get<Fleet>(`fleet?limit=${limit}&offset=${offset}`, signal);
  const fleet = await page(0);
  for (let offset = limit; offset < fleet.total; offset += limit) fleet.shards.push(...(await page(offset)).shards);
  // The order may change between pages, which can repeat a shard.
  return { ...fleet, shards: [...new Map(fleet.shards.map((s) => [s.shard, s])).values()] };
}
