// The page and its settings live in the URL's fragment, so a link can be shared and any path prefix works.
import { useEffect, useMemo, useState } from "preact/hooks";

export type Params = Readonly<Record<string, string | undefined>>;

export function href(page: string, params: Params = {}): string {
  const search = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) if (value) search.set(name, value);
  return `#/${page}${search.size > 0 ? `?${search}` : ""}`;
}

export function go(page: string, params: Params = {}): void {
  location.hash = href(page, params);
}

const visited = new Map<string, Params>();

/** A link to a page as it was left, so that a look at another page does not lose a query. */
export const resume = (page: string) => href(page, visited.get(page));

export function useRoute(): { page: string; params: Params } {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const follow = () => setHash(location.hash);
    follow();
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return useMemo(() => {
    const [, page = "", search = ""] = /^#\/([^?]*)\??(.*)$/.exec(hash) ?? [];
    const params = Object.fromEntries(new URLSearchParams(search));
    visited.set(page, params);
    return { page, params };
  }, [hash]);
}
