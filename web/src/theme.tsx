import { useEffect, useState } from "preact/hooks";

const key = "terrace-theme";
const changed = "themechange";

function apply(theme: string): void {
  document.documentElement.dataset.theme = theme;
  dispatchEvent(new Event(changed));
}

// A browser may forbid storage. The choice then lasts until the page is closed.
function remember(theme: string): void {
  try {
    localStorage.setItem(key, theme);
  } catch {}
}

function recall(): string {
  try {
    return localStorage.getItem(key) ?? "auto";
  } catch {
    return "auto";
  }
}

apply(recall());
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => dispatchEvent(new Event(changed)));

export const ThemePicker = () => (
  <select
    aria-label="Theme"
    value={document.documentElement.dataset.theme}
    onChange={({ currentTarget: { value } }) => {
      apply(value);
      remember(value);
    }}
  >
    <option value="auto">Auto</option>
    <option value="light">Light</option>
    <option value="dark">Dark</option>
  </select>
);

/** Counts changes of theme, for a canvas, which styles do not reach. */
export function useThemeChanges(): number {
  const [changes, setChanges] = useState(0);
  useEffect(() => {
    const note = () => setChanges((n) => n + 1);
    addEventListener(changed, note);
    return () => removeEventListener(changed, note);
  }, []);
  return changes;
}
