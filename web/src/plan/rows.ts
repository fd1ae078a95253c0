import type { Installed, Plan, Plans } from "../api/admin";
import type { QueryReport, SummaryReport } from "../api/report";

/** A query, and the summaries of the generation that has it. */
export interface Row {
  query: QueryReport;
  summaries: SummaryReport[];
}

export const rowsOf = ({ report }: Plan): Row[] =>
  (report.queries ?? []).map((query) => ({ query, summaries: report.summaries ?? [] }));

/** The queries of all active generations. An edit in the small plan takes the place of the large plan's query of that name. */
export function servingRows(plans: Plans): Row[] {
  const active = plans.filter((p) => p.state === "active");
  const edited = new Set(active.find((p) => p.track === "small")?.report.queries?.map((q) => q.name));
  return (active.length > 0 ? active : plans).flatMap((p) =>
    rowsOf(p).filter((row) => p.track || !edited.has(row.query.name)),
  );
}

/**
 * Finds an owner's queries in the generations, the active ones first. A query is unlisted if it waits for a rollout,
 * or needs only summaries that were planned for others.
 */
export function ownersRows(owner: string, installed: Installed[], plans: Plans): { rows: Row[]; unlisted: string[] } {
  const prefix = owner === "default" || owner === "auto" ? "" : `${owner}: `;
  const key = (name: string, expr: string) => `${name}\n${expr}`;
  const all = [...plans.flatMap(rowsOf), ...servingRows(plans)];
  const planned = new Map(all.map((row) => [key(row.query.name, row.query.expr), row]));
  const found = (q: Installed) => planned.get(key(prefix + q.name, q.expr));
  return {
    rows: installed.flatMap((q) => found(q) ?? []),
    unlisted: installed.filter((q) => !found(q)).map((q) => q.name),
  };
}
