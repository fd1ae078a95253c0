// The page and its settings live in the URL's fragment, so a link can be shared and any path prefix works.
import { useLayoutEffect, useMemo, useState } from "preact/hooks";

export type Params = Readonly<Record<string, string | undefined>>;

export function href(page: string, params: Params = {}): string {
  const search = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) if (value) search.set(name, value);
  search.sort();
  return `#/${page}${search.size > 0 ? `?${search}` : ""}`;
}

/** The browser's own event comes later, and a render before it or because of it could undo what is being typed. */
const announce = () => dispatchEvent(new Event("hashchange"));

export function go(page: string, params: Params = {}): void {
  location.hash = href(page, params);
  announce();
}

const visited = new Map<string, Params>();

/** A link to a page as it was left, so that a look at another page does not lose a query. */
export const resume = (page: string) => href(page, visited.get(page));

function parse(hash: string): { page: string; params: Params } {
  const [, page = "", search = ""] = /^#\/([^?]*)\??(.*)$/.exec(hash) ?? [];
  return { page: page || "query", params: Object.fromEntries(new URLSearchParams(search)) };
}

export function useRoute(): { page: string; params: Params } {
  const [hash, setHash] = useState(location.hash);
  useLayoutEffect(() => {
    const follow = () => setHash(location.hash);
    follow();
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return useMemo(() => {
    const route = parse(hash);
    visited.set(route.page, route.params);
    return route;
  }, [hash]);
}

/** A filter or a choice that is kept in the URL. Changing it adds no step to the browser's history. */
export function useParam(name: string): [value: string, set: (value: string) => void] {
  const set = (value: string) => {
    const { page, params } = parse(location.hash);
    location.replace(href(page, { ...params, [name]: value }));
    announce();
  };
  return [useRoute().params[name] ?? "", set];
}

/** As useParam, for one of some options. The first is the default. */
export function useChoice<T extends string>(name: string, options: readonly [T, ...T[]]): [T, (value: T) => void] {
  const [value, set] = useParam(name);
  return [options.find((o) => o === value) ?? options[0], (chosen) => set(chosen === options[0] ? "" : chosen)];
}
