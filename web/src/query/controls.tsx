import { useLayoutEffect } from "preact/hooks";
import type { Params } from "../route";
import { Choice } from "../ui/parts";
import { unless } from "./range";

export const defaultRange = "1h";
const ranges = ["5m", "15m", "1h", "3h", "6h", "12h", "24h"].map((range) => [range, range] as const);
const views = [
  ["", "Graph"],
  ["table", "Table"],
] as const;
const sources = { "": "any", summary: "summary only", raw: "raw only" };
export const refreshes = { "": "off", "15s": "15s", "1m": "1m", "5m": "5m" };

const fields = () => [...document.querySelectorAll<HTMLInputElement>(".controls input")];

/**
 * Writes a change into the fields, and returns what they all hold. A field need not have reported its text by then:
 * on a phone, a tap on a button may leave the focus where it was.
 */
export function fillFields(change: Params): Params {
  for (const field of fields()) field.value = change[field.name] ?? field.value.trim();
  return Object.fromEntries(fields().map((field) => [field.name, field.value]));
}

export function Controls({ params, onChange }: { params: Params; onChange: (change?: Params) => void }) {
  const { view, range = "", end = "", step = "" } = params;
  // The fields are uncontrolled, so that a refresh does not undo typing. They follow the URL when it changes.
  useLayoutEffect(() => void fillFields({ range, end, step }), [view, range, end, step]);
  const text = (label: string, name: string, placeholder: string, size: number) => (
    <label>
      {label}
      <input name={name} size={size} placeholder={placeholder} autocomplete="off" onChange={() => onChange()} />
    </label>
  );
  const select = (label: string, name: string, options: Record<string, string>) => (
    <label>
      {label}
      <select
        name={name}
        value={params[name] ?? ""}
        onChange={(event) => onChange({ [name]: event.currentTarget.value })}
      >
        {Object.entries(options).map(([value, shown]) => (
          <option value={value}>{shown}</option>
        ))}
      </select>
    </label>
  );
  const graph = view !== "table";
  return (
    <div class="controls">
      <Choice label="View" options={views} value={graph ? "" : "table"} onChange={(view) => onChange({ view })} />
      {graph && (
        <Choice<string>
          label="Range"
          options={ranges}
          value={range || defaultRange}
          onChange={(range) => onChange({ range })}
        />
      )}
      {graph && text("Range", "range", defaultRange, 5)}
      {text(graph ? "End" : "Time", "end", "now", 18)}
      {unless("now", end) && (
        <button type="button" onClick={() => onChange({ end: "" })}>
          Back to now
        </button>
      )}
      {graph && text("Step", "step", "auto", 4)}
      {select("Source", "source", sources)}
      {select("Refresh", "refresh", refreshes)}
    </div>
  );
}
