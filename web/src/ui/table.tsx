import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import { usePage } from "./pager";

export interface Column<Row> {
  name: string;
  cell: (row: Row) => ComponentChildren;
  /** Makes the column sortable. Numbers sort largest first, and text from A. */
  key?: (row: Row) => number | string;
  /** A number is set to the right. A wide column takes the spare room, and wraps. */
  kind?: "number" | "wide";
}

export const numberColumn = <Row,>(
  name: string,
  key: (row: Row) => number,
  show: (n: number) => ComponentChildren,
): Column<Row> => ({ name, key, cell: (row) => show(key(row)), kind: "number" });

/** Long text is cut short in its cell, and whole in the tooltip. */
export const textColumn = <Row,>(name: string, key: (row: Row) => string): Column<Row> => ({
  name,
  key,
  cell: (row) => <span title={key(row)}>{key(row)}</span>,
});

const natural = new Intl.Collator("en", { numeric: true }).compare;

function compare(a: number | string, b: number | string): number {
  if (typeof a === "string" || typeof b === "string") return natural(String(a), String(b));
  return Number(Number.isNaN(a)) - Number(Number.isNaN(b)) || b - a || 0;
}

interface Props<Row> {
  columns: readonly Column<Row>[];
  /** In the order to show until a column is chosen. */
  rows: readonly Row[];
  /** The filters that chose the rows, as text. */
  chosenBy?: string;
  pageSize?: number;
  empty?: string;
}

export function Table<Row>({ columns, rows, chosenBy, pageSize = 20, empty = "Nothing matches." }: Props<Row>) {
  const [order, setOrder] = useState({ by: "", sign: 1 });
  const sorted = useMemo(() => {
    const key = columns.find((c) => c.name === order.by)?.key;
    return key ? rows.toSorted((a, b) => order.sign * compare(key(a), key(b))) : rows;
  }, [rows, order]);
  const [shown, pager] = usePage(sorted, pageSize, `${order.by} ${order.sign} ${chosenBy}`);
  const [first] = rows;
  if (first === undefined) return <p class="none">{empty}</p>;

  const direction = ({ name, key }: Column<Row>) => {
    if (name !== order.by) return undefined;
    return (typeof key?.(first) === "string") === order.sign > 0 ? "ascending" : "descending";
  };
  const sortBy = (by: string) => setOrder({ by, sign: by === order.by ? -order.sign : 1 });
  return (
    <>
      <div class="scroll">
        <table>
          <thead>
            <tr>
              {columns.map((c) => (
                <th scope="col" class={c.kind} aria-sort={direction(c)}>
                  {c.key ? (
                    <button type="button" onClick={() => sortBy(c.name)}>
                      {c.name}
                    </button>
                  ) : (
                    c.name
                  )}
                </th>
              ))}
            </tr>
          </thead>
          <tbody>
            {shown.map((row) => (
              <tr>
                {columns.map((c) => (
                  <td class={c.kind} data-column={c.name}>
                    {c.cell(row)}
                  </td>
                ))}
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      {pager}
    </>
  );
}
