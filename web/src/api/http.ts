/** The engine's URL, with any path prefix. It omits credentials typed into the address bar, which fetch refuses. */
export const base = location.origin + location.pathname.replace(/\/[^/]*$/, "");

/** How far the engine's clock is ahead of this machine's, in milliseconds. */
let skew = 0;

/** The engine's time, so that a laptop with a wrong clock asks for the right range and shows the right lag. */
export const now = (): number => Date.now() + skew;

/** The engine's clock is known only to within a few seconds. */
export const clockSlack = 5000;

function readClock(response: Response): void {
  const ahead = Date.parse(response.headers.get("Date") ?? "") - Date.now();
  // The header has whole seconds, so a small difference means nothing.
  if (Number.isFinite(ahead)) skew = Math.abs(ahead) > 3000 ? ahead : 0;
}

/** A failure in the form of either API. */
interface Refusal {
  error?: string | { code: string; message: string };
}

const noController =
  "No controller answers, so the state of the store and of writes is unknown. Neither needs a controller to go on. " +
  "Start one: see TerraceNoController in the runbook.";

async function explain(response: Response): Promise<Error> {
  if (response.status === 401)
    return new Error("The engine wants a user name and password. Reload the page to give them.");
  const text = await response.text();
  if (response.headers.get("Content-Type")?.startsWith("application/json")) {
    const { error } = JSON.parse(text) as Refusal;
    if (typeof error === "string") return new Error(error);
    if (error?.code === "unavailable" && !error.message.includes("raw store"))
      return new Error(noController, { cause: error.message });
    if (error) return new Error(error.message);
  }
  return new Error(`HTTP ${response.status}: ${text.slice(0, 300)}`);
}

/** Calls a route of the engine. It rejects with a message that is fit to show, and any technical detail as its cause. */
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
  if (!response.ok) throw await explain(response);
  return (await response.json()) as Reply;
}

/** Bounds a read, so that a hung engine shows as an error. It outlasts an engine's wait for the controllers. */
const patience = 20_000;

export const get = <Reply>(path: string, signal: AbortSignal) =>
  call<Reply>(path, { signal: AbortSignal.any([signal, AbortSignal.timeout(patience)]) });
