import { useMemo } from "preact/hooks";
import type { Planned } from "../api/admin";
import type { Report } from "../api/report";
import { count } from "../format";
import { useChoice } from "../route";
import { useFilter } from "../ui/filter";
import { Choice } from "../ui/parts";
import { Table, type Column } from "../ui/table";

const kinds = ["added", "changed", "removed"] as const;
const choices = ["all", ...kinds] as const;

interface Change {
  kind: (typeof kinds)[number];
  text: string;
  /** The names of the queries that read the summary. */
  queries: string[];
}

/** A summary's text in a report has the k of a topk, and in a difference it has not. */
const withoutK = (text: string) => text.replace(/^(\w+(?: (?:by|without) \([^)]*\) )?\()\d+, /, "$1");

/** The names of the queries that read each summary, by the summary's text in a difference. */
function readers(report?: Report): Map<string, Set<string>> {
  const texts = report?.summaries?.map((s) => withoutK(s.text)) ?? [];
  const names = new Map(texts.map((text) => [text, new Set<string>()]));
  for (const query of report?.queries ?? []) {
    for (const { summary } of query.operators ?? []) names.get(texts[summary] ?? "")?.add(query.name);
  }
  return names;
}

function changesOf(staged: Report, active?: Planned): Change[] {
  const after = readers(staged);
  const before = readers(active?.generation === staged.difference?.generation ? active?.report : undefined);
  return kinds.flatMap((kind) =>
    (staged.difference?.[kind] ?? []).map((text) => {
      const summary = kind === "changed" ? text.slice(0, text.lastIndexOf(": was ")) : text;
      return { kind, text, queries: [...((kind === "removed" ? before : after).get(summary) ?? [])] };
    }),
  );
}

const namesShown = 3;

function Names({ names }: { names: string[] }) {
  const rest = names.slice(namesShown);
  return (
    <div class="names">
      {names.slice(0, namesShown).join(", ")}
      {rest.length > 0 && (
        <details>
          <summary>and {count(rest.length)} more</summary>
          {rest.join(", ")}
        </details>
      )}
    </div>
  );
}

const columns: Column<Change>[] = [
  { name: "Change", cell: (c) => c.kind },
  { name: "Queries", key: (c) => c.queries[0] ?? "", cell: (c) => <Names names={c.queries} /> },
  { name: "Summary", kind: "wide", cell: (c) => <code>{c.text}</code> },
];

/** The summaries that the staged generation adds, changes and removes, with the queries that read them. */
export function Changes({ staged, active }: { staged: Report; active?: Planned }) {
  const all = useMemo(() => changesOf(staged, active), [staged, active]);
  const [kind, setKind] = useChoice("change", choices);
  const having = (wanted: string) => all.filter((c) => wanted === "all" || c.kind === wanted);
  const chosen = useMemo(() => having(kind), [all, kind]);
  const [matches, filter, typed] = useFilter(chosen, (c) => `${c.queries.join(" ")} ${c.text}`, "Filter changes");
  if (!staged.difference) return null;
  const { generation, same } = staged.difference;
  const options = choices.map((c) => [c, `${c} ${count(having(c).length)}`] as const);
  return (
    <>
      <header>
        <h3>Summaries, against generation {generation}</h3>
        <Choice label="Change" options={options} value={kind} onChange={setKind} />
        <span class="muted">{count(same)} unchanged</span>
        {filter}
      </header>
      <Table
        columns={columns}
        rows={matches}
        chosenBy={`${kind} ${typed}`}
        pageSize={10}
        empty={all.length > 0 ? undefined : "They are the same."}
      />
    </>
  );
}
