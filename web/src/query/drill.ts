// From one line of a graph to the sources behind it.
import type { SyntaxNode } from "@lezer/common";
import { LanguageType, promQLLanguage } from "@prometheus-io/codemirror-promql";
import type { Labels } from "../api/query";
import { selector } from "../format";

const { parser } = promQLLanguage(LanguageType.PromQL);

/** With any of these, a label of the result may not be that of the series which were read. */
const renaming = [
  "⚠",
  "LabelReplace",
  "LabelJoin",
  "CountValues",
  "MatchingModifierClause",
  "Absent",
  "AbsentOverTime",
];

/** These choose among series, and keep their labels. */
const choosing = ["Topk", "Bottomk", "LimitK", "LimitRatio"];

interface Insertion {
  at: number;
  text: string;
}

/** The parts of an expression that a drill-down changes. */
export interface Outline {
  expr: string;
  selectors: SyntaxNode[];
  /** The aggregations that merge series. */
  merges: SyntaxNode[];
}

/** Returns nothing for an expression whose lines cannot be traced to their sources. */
export function outlineOf(expr: string): Outline | undefined {
  const outline: Outline = { expr, selectors: [], merges: [] };
  for (const cursor = parser.parse(expr).cursor(); cursor.next();) {
    const { node, name } = cursor;
    if (renaming.includes(name) || name === "Without") return undefined;
    if (name === "VectorSelector") outline.selectors.push(node);
    if (name === "AggregateExpr" && !choosing.includes(node.firstChild?.firstChild?.name ?? ""))
      outline.merges.push(node);
  }
  return outline.merges.length > 0 ? outline : undefined;
}

const groupingOf = (merge: SyntaxNode) => merge.getChild("AggregateModifier")?.getChild("GroupingLabels");

/** Returns the expression for one line's series alone, by source. There is none if the line names its source already. */
export function bySource(
  { expr, selectors, merges }: Outline,
  line: Labels,
  sourceLabels: string[],
): string | undefined {
  const { __name__: _, ...labels } = line;
  const keeps = (merge: SyntaxNode, label: string) =>
    groupingOf(merge)
      ?.getChildren("LabelName")
      .some((name) => expr.slice(name.from, name.to) === label);
  const isKept = (label: string) => merges.every((merge) => keeps(merge, label));
  if (!Object.keys(labels).every(isKept) || sourceLabels.some((label) => label in labels)) return undefined;

  const matchers = selector(labels).slice(1, -1);
  const narrow = (node: SyntaxNode): Insertion => {
    const braces = node.getChild("LabelMatchers");
    if (!braces) return { at: node.to, text: `{${matchers}}` };
    return { at: braces.from + 1, text: braces.firstChild ? `${matchers}, ` : matchers };
  };
  const split = (merge: SyntaxNode): Insertion => {
    const [grouping, added] = [groupingOf(merge), sourceLabels.join(", ")];
    if (!grouping) return { at: merge.firstChild?.to ?? 0, text: ` by (${added}) ` };
    return { at: grouping.from + 1, text: grouping.firstChild ? `${added}, ` : added };
  };
  return [...(matchers ? selectors.map(narrow) : []), ...merges.map(split)]
    .sort((a, b) => b.at - a.at)
    .reduce((text, { at, text: inserted }) => text.slice(0, at) + inserted + text.slice(at), expr);
}
