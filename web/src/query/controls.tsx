import type { Params } from "../route";
import { Choice } from "../ui/parts";

export const defaultRange = "1h";
const ranges = ["5m", "15m", "1h", "3h", "6h", "12h", "24h"].map((range) => [range, range] as const);
const views = [
  ["", "Graph"],
  ["table", "Table"],
] as const;
const sources = { "": "any", summary: "summary only", raw: "raw only" };
export const refreshes = { "": "off", "15s": "15s", "1m": "1m", "5m": "5m" };

export function Controls({ params, onChange }: { params: Params; onChange: (change: Params) => void }) {
  const text = (label: string, name: string, placeholder: string, size: number) => (
    <label>
      {label}
      <input
        // Left uncontrolled, so that a refresh does not undo typing. The key resets it when the URL changes.
        key={params[name]}
        name={name}
        size={size}
        placeholder={placeholder}
        autocomplete="off"
        defaultValue={params[name] ?? ""}
        onChange={(event) => onChange({ [name]: event.currentTarget.value.trim() })}
      />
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
  const graph = params.view !== "table";
  return (
    <div class="controls">
      <Choice label="View" options={views} value={graph ? "" : "table"} onChange={(view) => onChange({ view })} />
      {graph && (
        <Choice<string>
          label="Range"
          options={ranges}
          value={params.range ?? defaultRange}
          onChange={(range) => onChange({ range })}
        />
      )}
      {graph && text("Range", "range", defaultRange, 5)}
      {text(graph ? "End" : "Time", "end", "now", 18)}
      {graph && text("Step", "step", "auto", 4)}
      {select("Source", "source", sources)}
      {select("Refresh", "refresh", refreshes)}
    </div>
  );
}
