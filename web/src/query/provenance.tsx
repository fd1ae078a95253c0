import { clockSlack } from "../api/http";
import type { Answer } from "../api/query";
import { clock, count, duration, percentUp, plural, timestamp, value } from "../format";
import { lagTone, sourceTone } from "../health";
import { Badge, Fact, Notice, Toned } from "../ui/parts";
import { WhyRaw } from "./advice";
import { isExact } from "./bound";
import { formatDuration } from "./range";

const truncated = "results truncated due to limit";

/** Where an answer came from, and what it promises. Its lag is known only while it is current. */
export function Provenance({ answer, expr, current }: { answer: Answer; expr: string; current: boolean }) {
  const {
    source,
    via,
    generation,
    error,
    evaluated_at,
    as_of,
    sources_behind,
    sources_silent = 0,
    reason,
  } = answer.terrace;
  const lag = Math.max(0, answer.asked - as_of * 1000);
  const absolute = error.absolute > 0 ? ` + ${value(error.absolute)}` : "";
  // Terrace's own infos repeat the facts, for clients that cannot show those.
  const infos = answer.infos?.filter((text) => !text.startsWith("Terrace: "));
  return (
    <section class="card" aria-label="Where the answer came from">
      <dl class="facts">
        <Fact name="Source">
          <Badge tone={sourceTone[source]}>{source}</Badge>
        </Fact>
        {via && (
          <Fact name="Via" hint="Where raw samples were read">
            {via === "store" ? "raw store" : via}
          </Fact>
        )}
        <Fact name="Generation" hint="The one generation whose panes were read">
          {generation ?? "–"}
        </Fact>
        <Fact name="Error bound" hint="The worst case, for every point">
          {isExact(error) ? "exact" : `±${percentUp(error.relative)}${absolute}`}
        </Fact>
        <Fact name="Lag" hint={`Reflects every write acknowledged before ${clock(as_of * 1000)} UTC`}>
          {current ? (
            <Toned tone={lagTone(lag)}>{source === "raw" && lag <= clockSlack ? "none" : duration(lag)}</Toned>
          ) : (
            "unknown"
          )}
        </Fact>
        <Fact name="Sources behind" hint="Live sources that have not yet sent their newest samples">
          <Toned tone={sources_behind > 0 ? "warn" : "plain"}>{count(sources_behind)}</Toned>
        </Fact>
        {sources_silent > 0 && (
          <Fact name="Sources silent" hint="Sources that stopped over 5 minutes ago, without ending their series">
            <Toned tone="warn">{count(sources_silent)}</Toned>
          </Fact>
        )}
        <Fact name={answer.steps ? "Last step" : "Evaluated at"}>{timestamp(evaluated_at * 1000)}</Fact>
        {answer.steps && <Fact name="Step">{formatDuration(answer.steps.step)}</Fact>}
        <Fact name="Took" hint="Measured in the browser, with the transfer">
          {duration(answer.took)}
        </Fact>
      </dl>
      {sources_behind + sources_silent > 0 && (
        <Notice
          tone="warn"
          title={`This lacks the newest samples of ${plural(sources_behind + sources_silent, "source")}.`}
        >
          Rates and sums can be too low until those arrive. The error bound covers only what is stored.
        </Notice>
      )}
      {reason && (
        <WhyRaw
          served={source}
          reason={reason}
          expr={expr}
          history={answer.steps && answer.asked - answer.steps.start}
        />
      )}
      {answer.warnings?.map((text) => (
        <Notice tone="warn" title="Warning:">
          {text === truncated
            ? `This is only the first ${count(answer.limit)} series, which need not be the highest. Add a filter, or use topk.`
            : text.replace(/^PromQL warning: /, "")}
        </Notice>
      ))}
      {infos?.map((text) => (
        <Notice tone="info" title="Note:">
          {text}
        </Notice>
      ))}
    </section>
  );
}
