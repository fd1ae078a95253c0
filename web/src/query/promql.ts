// PromQL for the editor: Prometheus's own support, taught Terrace's one added function.
import { CompletionContext, type Completion, type CompletionResult } from "@codemirror/autocomplete";
import { forceParsing, Language } from "@codemirror/language";
import { linter, type Diagnostic } from "@codemirror/lint";
import type { Extension } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { Parser, type Input, type PartialParse } from "@lezer/common";
import { LanguageType, PromQLExtension, promQLLanguage } from "@prometheus-io/codemirror-promql";
import { base } from "../api/http";

const pooled = "quantile_over_time_by";
const sibling = "quantile_over_time";
const stock = promQLLanguage(LanguageType.PromQL);

/** The grammar's functions are fixed, so the added one is parsed as its sibling, padded to keep every position. */
class DialectParser extends Parser {
  createParse(input: Input): PartialParse {
    const calls = new RegExp(`\\b${pooled}(?=\\s*\\()`, "g");
    return stock.parser.startParse(input.read(0, input.length).replace(calls, sibling.padEnd(pooled.length)));
  }
}

/** Caps a look-up, which for a label such as pod could list millions of values. */
function fetchSome(input: RequestInfo, init?: RequestInit): Promise<Response> {
  const url = new URL(String(input));
  url.searchParams.set("limit", "10000");
  return fetch(url, init);
}

const support = new PromQLExtension().setComplete({
  remote: { url: base, httpMethod: "GET", lookbackInterval: 3_600_000, fetchFn: fetchSome },
});

const pooledCompletion: Completion = {
  label: pooled,
  type: "function",
  detail: "function",
  info: `${pooled}(q, range, "label", …) ranks every sample in the window, for each group of the labels.`,
};

/** The editor parses for only 20 ms after a key. Half a tree offers no completion, and shows no error. */
function parseAll(view: EditorView): void {
  forceParsing(view, view.state.doc.length, Infinity);
}

function fullyParsed(context: CompletionContext): CompletionContext {
  const { view, pos, explicit } = context;
  if (!view) return context;
  parseAll(view);
  return new CompletionContext(view.state, pos, explicit, view);
}

async function complete(context: CompletionContext): Promise<CompletionResult | null> {
  const result = await support.getComplete().promQL(fullyParsed(context));
  // After the closing bracket of `by (region)`, the library offers to replace a range that ends before it starts.
  if (!result || (result.to ?? context.pos) < context.pos) return null;
  const offersFunctions = result.options.some((option) => option.label === sibling);
  return offersFunctions ? { ...result, options: [...result.options, pooledCompletion] } : result;
}

/** The sibling takes no label names, so a complaint of too many arguments does not hold for the added function. */
async function lint(view: EditorView): Promise<Diagnostic[]> {
  const isSpurious = ({ from, message }: Diagnostic) =>
    view.state.sliceDoc(from, from + pooled.length) === pooled &&
    Number(/^expected 2 argument.* got (\d+)$/.exec(message)?.[1]) > 2;
  parseAll(view);
  const diagnostics = await support.getLinter().promQL()(view);
  return diagnostics.filter((diagnostic) => !isSpurious(diagnostic));
}

export const promql: Extension = [
  new Language(stock.data, new DialectParser()),
  stock.data.of({ autocomplete: complete }),
  linter(lint, { delay: 400 }),
];
