import { useMemo } from "preact/hooks";
import { useParam } from "../route";

/** Returns the rows whose text has every word typed, the box to type them in, and the words, which the URL keeps in param. */
export function useFilter<Row>(rows: readonly Row[], text: (row: Row) => string, label: string, param = "filter") {
  const [typed, setTyped] = useParam(param);
  const matches = useMemo(() => {
    const words = typed.toLowerCase().split(/\s+/).filter(Boolean);
    if (words.length === 0) return rows;
    return rows.filter((row) => {
      const lower = text(row).toLowerCase();
      return words.every((word) => lower.includes(word));
    });
  }, [rows, typed]);
  const box = (
    <input
      type="search"
      aria-label={label}
      placeholder={label}
      value={typed}
      onInput={(event) => setTyped(event.currentTarget.value)}
    />
  );
  return [matches, box, typed] as const;
}
