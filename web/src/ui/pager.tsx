import { useLayoutEffect, useState } from "preact/hooks";
import { count } from "../format";

/**
 * Returns one page of rows and its controls, so that the document stays small however long a list is.
 * chosenBy stands for the filters and the order. A change of that leads to the first page, which a refresh of the rows does not.
 */
export function usePage<Row>(rows: readonly Row[], size: number, chosenBy: string) {
  const [wanted, setWanted] = useState(0);
  useLayoutEffect(() => setWanted(0), [chosenBy]);
  const last = Math.max(0, Math.ceil(rows.length / size) - 1);
  const page = Math.min(wanted, last);
  const shown = rows.slice(page * size, (page + 1) * size);
  const pager = last > 0 && (
    <footer class="pager">
      <span>
        {count(page * size + 1)}–{count(page * size + shown.length)} of {count(rows.length)}
      </span>
      <button type="button" disabled={page === 0} onClick={() => setWanted(page - 1)}>
        Previous
      </button>
      <button type="button" disabled={page === last} onClick={() => setWanted(page + 1)}>
        Next
      </button>
    </footer>
  );
  return [shown, pager] as const;
}
