/** The engine's URL, with any path prefix. It omits credentials typed into the address bar, which fetch refuses. */
export const base = location.origin + location.pathname.replace(/\/[^/]*$/, "");

/** How far the engine's clock is ahead of this machine's, in milliseconds. */
let skew = 0;

/** The engine's time, so that a laptop with a wrong clock asks for the right range and shows the right lag. */
export const now = (): number => Date.now() + skew;

function readClock(response: Response): void {
  const ahead = Date.parse(response.headers.get("Date") ?? "") - Date.now();
  // The header has whole seconds, so a small difference means nothing.
  if (Number.isFinite(ahead)) skew = Math.abs(ahead) > 3000 ? ahead : 0;
}

/** A failure in the form of either API. */
interface Refusal {
  error?: string | { message: string };
}

async function explain(response: Response): Promise<string> {
  if (response.status === 401) return "The engine wants a user name and password. Reload the page to give them.";
  const text = await response.text();
  if (response.headers.get("Content-Type")?.startsWith("application/json")) {
    const { error } = JSON.parse(text) as Refusal;
    if (error) return typeof error === "string" ? error : error.message;
  }
  return `HTTP ${response.status}: ${text.slice(0, 300)}`;
}

/** Calls a route of the engine. It rejects with a message that is fit to show. */
export async function call<Reply>(path: string, init: RequestInit): Promise<Reply> {
  let response: Response;
  try {
    response = await fetch(`${base}/${path}`, { cache: "no-store", ...init });
  } catch {
    const timedOut = init.signal?.reason instanceof DOMException && init.signal.reason.name === "TimeoutError";
    throw new Error(
      `This engine ${timedOut ? "did not answer in time" : "cannot be reached"}. Every engine serves the console, so try another.`,
    );
  }
  readClock(response);
  if (!response.ok) throw new Error(await explain(response));
  return (await response.json()) as Reply;
}
