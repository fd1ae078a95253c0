// The Prometheus rules API, with each group's owner and engine. Its durations are seconds.
import { get } from "./http";

export interface Rule {
  name: string;
  query: string;
  health: "ok" | "err" | "unknown";
  lastError?: string;
  /** Absent for a recording rule. */
  state?: string;
}

export interface Group {
  name: string;
  file: string;
  owner: string;
  /** Empty if no engine that answers has run the group. */
  engine: string;
  rules: Rule[];
  interval: number;
  evaluationTime: number;
  lastEvaluation: string;
}

/** Returns the groups of one owner, or of all. */
export async function getGroups(owner: string, signal: AbortSignal): Promise<Group[]> {
  const search = new URLSearchParams({ exclude_alerts: "true" });
  if (owner) search.set("owner[]", owner);
  const reply = await get<{ data: { groups: Group[] } }>(`api/v1/rules?${search}`, signal);
  return reply.data.groups;
}
