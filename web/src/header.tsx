import type { Status } from "./api/admin";
import { Late } from "./fleet/tally";
import { duration, plural } from "./format";
import { lagTone } from "./health";
import type { Loaded } from "./load";
import { href, resume } from "./route";
import { ThemePicker } from "./theme";
import { Badge, Toned } from "./ui/parts";

export const pages = [
  { id: "query", name: "Query" },
  { id: "plan", name: "Plan" },
  { id: "rollout", name: "Rollout" },
  { id: "fleet", name: "Fleet" },
  { id: "series", name: "Series" },
  { id: "rules", name: "Rules" },
  { id: "costs", name: "Costs" },
] as const;

const Vitals = ({ status: s }: { status: Status }) => (
  <>
    <a href={href("rollout")}>
      {s.active ? `Generation ${s.active}` : "No active plan"}
      {s.generations
        .filter((g) => g.state === "staged" && g.track !== "auto")
        .map((g) => (
          <Toned tone="info"> → {g.number} staged</Toned>
        ))}
    </a>
    <a href={href("fleet")} title="How far the worst engine is behind">
      <Toned tone={lagTone(s.lag)}>Lag {duration(s.lag)}</Toned>
    </a>
    <a href={href("fleet")}>
      <Late of={s.fleet} /> late
    </a>
    <a href={href("rollout")}>
      <Badge tone={s.problems.length > 0 ? "bad" : "plain"}>{plural(s.problems.length, "problem")}</Badge>
    </a>
  </>
);

export const Header = ({ current, status }: { current: string; status: Loaded<Status> }) => (
  <header class="top">
    <h1>
      <img src="console/icon.svg" alt="" width={18} height={18} />
      Terrace
    </h1>
    <nav aria-label="Pages">
      {pages.map(({ id, name }) => (
        <a key={id} href={resume(id)} aria-current={id === current ? "page" : undefined}>
          {name}
        </a>
      ))}
    </nav>
    <div class="vitals">
      {status.error ? (
        <a href={href("rollout")} title={status.error}>
          <Badge tone="bad">Status unknown</Badge>
        </a>
      ) : (
        status.data && <Vitals status={status.data} />
      )}
      <ThemePicker />
    </div>
  </header>
);
