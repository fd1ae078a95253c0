import type { Status } from "../api/admin";
import { clock } from "../format";
import type { Loaded } from "../load";
import { href } from "../route";
import { Notice, Section } from "./parts";

export const Problems = ({ status }: { status: Status }) =>
  status.problems.length === 0 ? null : (
    <Section title="Problems">
      {status.problems.map((p) => (
        <Notice tone="bad" title={`${p.message}.`}>
          {p.remedy}
        </Notice>
      ))}
    </Section>
  );

/** By the code of a problem. */
const stoppages: Record<string, string> = {
  raw_store: "Writes have stopped:",
  agent_down: "Some hosts have stopped writing:",
};

/** They are those of the last status, which may be old. */
export const stoppagesOf = (status: Loaded<Status>) => status.data?.problems.filter((p) => stoppages[p.code]) ?? [];

/** The problems that keep new samples out of every answer. */
export const StoppedWrites = ({ status }: { status: Loaded<Status> }) =>
  stoppagesOf(status).map((p) => (
    <Notice tone="bad" title={stoppages[p.code] ?? ""}>
      {p.message}. {status.error && status.at && `That was so at ${clock(status.at)} UTC, and nothing is known since. `}
      <a href={href("fleet")}>Fleet</a> has the remedy.
    </Notice>
  ));
