import type { Status } from "../api/admin";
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
