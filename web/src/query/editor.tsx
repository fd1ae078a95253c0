import {
  acceptCompletion,
  autocompletion,
  closeBrackets,
  closeBracketsKeymap,
  closeCompletion,
  moveCompletionSelection,
  selectedCompletion,
} from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, insertNewlineAndIndent } from "@codemirror/commands";
import { bracketMatching, syntaxHighlighting } from "@codemirror/language";
import { EditorView, highlightSpecialChars, keymap, placeholder } from "@codemirror/view";
import { tagHighlighter, tags } from "@lezer/highlight";
import { useLayoutEffect, useRef } from "preact/hooks";
import { promql } from "./promql";

const colours = tagHighlighter([
  { tag: tags.string, class: "tok-string" },
  { tag: tags.number, class: "tok-number" },
  { tag: [tags.keyword, tags.operatorKeyword, tags.modifier, tags.logicOperator], class: "tok-keyword" },
  { tag: tags.labelName, class: "tok-label" },
  { tag: tags.comment, class: "tok-comment" },
]);

/** Takes the chosen completion, or else the first. */
function takeCompletion(editor: EditorView): boolean {
  if (!selectedCompletion(editor.state)) moveCompletionSelection(true)(editor);
  return acceptCompletion(editor);
}

interface Props {
  /** Replaces the text whenever it changes. */
  expr: string;
  onEdit: (text: string) => void;
  onRun: () => void;
}

/** What the editor held when its page was left, and the expression that the URL had then. */
let left: { text: string; expr: string } | undefined;

export function Editor(props: Props) {
  const host = useRef<HTMLDivElement>(null);
  const view = useRef<EditorView | null>(null);
  const latest = useRef(props);
  latest.current = props;

  useLayoutEffect(() => {
    const run = (editor: EditorView) => {
      closeCompletion(editor);
      latest.current.onRun();
      return true;
    };
    view.current = new EditorView({
      parent: host.current ?? undefined,
      extensions: [
        // The editor adds a style element, which the page's policy allows only with this response's nonce.
        EditorView.cspNonce.of(document.querySelector<HTMLMetaElement>("meta[name=style-nonce]")?.nonce ?? ""),
        EditorView.contentAttributes.of({ "aria-label": "PromQL expression" }),
        EditorView.lineWrapping,
        EditorView.updateListener.of((u) => u.docChanged && latest.current.onEdit(u.state.doc.toString())),
        placeholder("PromQL. Enter runs it, Shift+Enter adds a line, Ctrl+Space completes."),
        highlightSpecialChars(),
        history(),
        closeBrackets(),
        bracketMatching(),
        // Completions open while one types, so Enter may take only one that was chosen with the arrow keys.
        autocompletion({ icons: false, selectOnOpen: false, interactionDelay: 0 }),
        syntaxHighlighting(colours),
        promql,
        keymap.of([
          { key: "Enter", run, shift: insertNewlineAndIndent },
          { key: "Mod-Enter", run },
          { key: "Tab", run: takeCompletion },
          { key: "Escape", run: (v) => (v.contentDOM.blur(), true) },
          ...closeBracketsKeymap,
          ...defaultKeymap,
          ...historyKeymap,
        ]),
      ],
    });
    return () => {
      left = { text: view.current?.state.doc.toString() ?? "", expr: latest.current.expr };
      view.current?.destroy();
    };
  }, []);

  useLayoutEffect(() => {
    const doc = view.current?.state.doc;
    const text = left?.expr === props.expr ? left.text : props.expr;
    left = undefined;
    if (doc && doc.toString() !== text) {
      view.current?.dispatch({ changes: { from: 0, to: doc.length, insert: text } });
    }
  }, [props.expr]);

  return <div class="editor" ref={host} />;
}
