// The read-only routes of package admin. Times and durations are milliseconds, and sizes are bytes.
import { get } from "./http";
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
  owners?: Owner[];
  store: { logs: Log[] | null };
  tiers: TierStatus[];
  nodes: ClusterNode[];
  shards: number;
  fleet: Tally;
  lag: number;
  problems: { code: string; message: string; remedy: string }[];
}

export interface Owner {
  name: string;
  install?: { time: number };
  /** Active generations have had all the queries of that install. */
  active: boolean;
  /** A later install that the raw store has lost. */
  lost?: { time: number };
  queries: number;
  /** The one that it waits for, unless it is active or none is staged for it yet. */
  generation?: number;
}

export interface Cost {
  series: number;
  memory: number;
  disk: number;
  rule_seconds: number;
  query_seconds: number;
}

export interface Costs {
  /** The empty name has what belongs to no owner. */
  owners: Record<string, Cost> | null;
  total: Cost;
  /** Absent if the series could not be counted. */
  team_label?: string;
  missing?: string[];
}

export interface Gap {
  ID: string;
  Cause: string;
  Detail: string;
  /** From is negative if the samples may be of any age. */
  From: number;
  To: number;
}

export interface Log {
  /** Negative for the catalog's. */
  log: number;
  /** No owner answers, and the rest is what one last said. */
  down?: boolean;
  owner: { ID: string };
  gaps: Gap[] | null;
  sources: number;
  series: number;
  block_bytes: number;
}

export interface Host {
  source: string;
  state: "reporting" | "late" | "silent" | "unknown";
  last_sample?: number;
  shard: number;
  region: string;
  agents: { id: string; name: string; wrote: number; late?: boolean }[];
  aggregator?: string;
}

export interface Hosts {
  time: number;
  hosts: Host[];
  total: number;
  partial?: boolean;
}

/** The plans beside the large one. */
export type Track = "small" | "auto";

export interface Generation {
  number: number;
  track?: Track;
  owner?: string;
  state: "staged" | "active" | "retired" | "aborted" | "void";
  reason: string;
  installed: number;
  activated?: number;
  queries: number;
  summaries: number;
  ready_summaries: number;
  progress: number;
  seconds_left?: number;
  /** No round can end, so progress counts none of the panes that engines keep. */
  stalled?: boolean;
  /** It is active, and may lack older panes between its coarse steps. */
  partial?: boolean;
  readiness?: Readiness[];
}

export interface Readiness {
  tier: Tier;
  ready: number;
  total: number;
  unknown?: number;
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

export interface Plan extends Planned {
  track?: Track;
  state: "active" | "staged";
}

/** The generations in use, those of the large plan first. */
export type Plans = Plan[];

export interface Installed {
  name: string;
  expr: string;
}

export interface Fallback {
  query: string;
  reason: string;
  last: string;
  /** The active plans lack a summary for it. */
  unplanned: boolean;
  count: number;
  failed: number;
  seconds: number;
}

const read = <Reply>(route: string, signal: AbortSignal) => get<Reply>(`api/terrace/v1/${route}`, signal);

/** Fails if the catalog is unknown. Its zeros would pass for an empty and healthy cluster. */
export async function getStatus(signal: AbortSignal): Promise<Status> {
  const status = await read<Status>("status", signal);
  if (status.catalog_unknown) throw new Error(status.problems.map((p) => `${p.message}. ${p.remedy}`).join(" "));
  return status;
}

export async function getPlans(signal: AbortSignal): Promise<Plans> {
  const reply = await read<{ active?: Planned; staged?: Planned; others?: Plan[] }>("plan", signal);
  const large = (["active", "staged"] as const).flatMap((state) => (reply[state] ? { ...reply[state], state } : []));
  return [...large, ...(reply.others ?? [])];
}

export const isInUse = (g: Generation) => g.state === "staged" || g.state === "active";

/** Text that changes whenever the generations in use do. */
export const rolloutKey = (status?: Status) =>
  status?.generations
    .filter(isInUse)
    .map((g) => `${g.number} ${g.state}`)
    .join();

/** Returns the queries of an owner's last install. */
export async function getInstalled(owner: string, signal: AbortSignal): Promise<Installed[]> {
  const reply = await read<{ queries: Installed[] | null }[]>(`plan/export?${new URLSearchParams({ owner })}`, signal);
  return reply[0]?.queries ?? [];
}

export const getSourceLabels = async (signal: AbortSignal) =>
  (await read<{ source_labels: string[] | null }>("alerting", signal)).source_labels ?? [];

export const getCosts = (signal: AbortSignal) => read<Costs>("costs", signal);

export const getHosts = (name: string, signal: AbortSignal) =>
  read<Hosts>(`hosts?${new URLSearchParams({ name })}`, signal);

export const getFallbacks = async (signal: AbortSignal) => (await read<Fallback[] | null>("fallbacks", signal)) ?? [];

/** Returns every shard. One page holds those of about 60,000 agents. */
export async function getFleet(signal: AbortSignal): Promise<Fleet> {
  const limit = 500;
  const page = (offset: number) => read<Fleet>(`fleet?limit=${limit}&offset=${offset}`, signal);
  const fleet = await page(0);
  for (let offset = limit; offset < fleet.total; offset += limit) fleet.shards.push(...(await page(offset)).shards);
  // The order may change between pages, which can repeat a shard.
  return { ...fleet, shards: [...new Map(fleet.shards.map((s) => [s.shard, s])).values()] };
}
