import type { ComponentChildren } from "preact";
import { bytes, clock } from "../format";
import { memoryTone, type Tone } from "../health";
import type { Loaded } from "../load";

interface Parent {
  children?: ComponentChildren;
}

export const Badge = ({ tone, children }: Parent & { tone: Tone }) => <span class={`badge ${tone}`}>{children}</span>;

export const Toned = ({ tone, children }: Parent & { tone: Tone }) => <span class={`toned ${tone}`}>{children}</span>;

/** One term of a `dl.facts`. */
export const Fact = ({ name, hint, children }: Parent & { name: string; hint?: string }) => (
  <div title={hint} data-fact={name}>
    <dt>{name}</dt>
    <dd>{children}</dd>
  </div>
);

export const Section = ({ title, tools, children }: Parent & { title: string; tools?: ComponentChildren }) => (
  <section class="card" aria-label={title}>
    <header>
      <h2>{title}</h2>
      {tools}
    </header>
    {children}
  </section>
);

export const Notice = ({ tone, title, children }: Parent & { tone: Tone; title: string }) => (
  <div class={`notice ${tone}`} role={tone === "bad" ? "alert" : "status"}>
    <strong>{title}</strong> <span>{children}</span>
  </div>
);

export const Empty = ({ title, children }: Parent & { title: string }) => (
  <div class="empty">
    <strong>{title}</strong>
    <p>{children}</p>
  </div>
);

export const NoPlan = () => (
  <Empty title="No plan is installed">
    Every query is answered from raw. Install one with <code>terrace plan install --url URL PATH</code>.
  </Empty>
);

/** Shows what was loaded. After a failure it keeps the last data, and says plainly that it is old. */
export function Live<T>({ of, children }: { of: Loaded<T>; children: (data: T) => ComponentChildren }) {
  return (
    <>
      {of.error && (
        <Notice tone="bad" title={of.at ? `Not updated since ${clock(of.at)} UTC.` : "Cannot load this."}>
          {of.error} (The page keeps trying.)
          {of.detail && (
            <details>
              <summary>Details</summary>
              {of.detail}
            </details>
          )}
        </Notice>
      )}
      {of.data !== undefined ? (
        <div class={of.error ? "stack stale" : "stack"}>{children(of.data)}</div>
      ) : (
        !of.error && <Empty title="Loading…" />
      )}
    </>
  );
}

const width = (share: number) => ({ width: `${100 * Math.min(1, share || 0)}%` });

/** A share from 0 to 1, over a paler one. The figures always stand beside it as text. */
export const Bar = ({ share, behind = 0, tone }: { share: number; behind?: number; tone: Tone }) => (
  <span class={`bar ${tone}`} aria-hidden="true">
    <span class="behind" style={width(behind)} />
    <span style={width(share)} />
  </span>
);

export const Memory = ({ used, budget }: { used: number; budget: number }) => (
  <span class="gauge">
    <Bar share={used / budget} tone={memoryTone(used, budget)} />
    {bytes(used)} of {bytes(budget)}
  </span>
);

interface ChoiceProps<T extends string> {
  label: string;
  options: readonly (readonly [value: T, text: string])[];
  value: T;
  onChange: (value: T) => void;
}

export const Choice = <T extends string>({ label, options, value, onChange }: ChoiceProps<T>) => (
  <span class="choice" role="group" aria-label={label}>
    {options.map(([option, text]) => (
      <button
        key={option}
        type="button"
        value={option}
        aria-pressed={option === value}
        onClick={() => onChange(option)}
      >
        {text}
      </button>
    ))}
  </span>
);
