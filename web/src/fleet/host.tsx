import { useLayoutEffect, useRef } from "preact/hooks";
import { getHosts, type Host } from "../api/admin";
import { count, duration, timestamp } from "../format";
import { useLoad } from "../load";
import { href, useParam } from "../route";
import { Badge, Live, Section } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";
import { regionName } from "./tally";

const stateTone = { reporting: "good", silent: "bad", unknown: "warn" } as const;

function seriesOf({ source }: Host): string {
  const at = source.indexOf("=");
  return at < 0 ? "" : `{${JSON.stringify(source.slice(0, at))}=${JSON.stringify(source.slice(at + 1))}}`;
}

function lastSample(h: Host, time: number): string {
  const last = h.last_sample;
  if (last) return `${duration(Math.abs(time - last))} ${last > time ? "ahead" : "ago"}, at ${timestamp(last)}`;
  return h.state === "unknown" ? "unknown: the raw store cannot be read" : "none in the last 50 hours";
}

function standIn(h: Host): string {
  if (!h.aggregator) return "unknown: no aggregator reports on its shard";
  return h.stand_in ? `${h.aggregator}, because ${h.stand_in}` : "none";
}

const columns = (time: number): Column<Host>[] => [
  {
    name: "Host",
    cell: (h) =>
      seriesOf(h) ? <a href={href("query", { expr: seriesOf(h), view: "table" })}>{h.source}</a> : h.source,
  },
  { name: "State", cell: (h) => <Badge tone={stateTone[h.state]}>{h.state}</Badge> },
  { name: "Last sample", cell: (h) => lastSample(h, time) },
  textColumn("Agent", (h) => h.agents.map((a) => `${a.member} ${a.url ?? ""}`.trim()).join(", ") || "none"),
  textColumn("Region", (h) => regionName(h.region)),
  numberColumn("Shard", (h) => h.shard, String),
  { name: "Stand-in", kind: "wide", cell: standIn },
];

function Matches({ name }: { name: string }) {
  const found = useLoad((signal) => getHosts(name, signal), [], 15_000);
  return (
    <Live of={found}>
      {({ hosts, total, time }) => (
        <div>
          <Table
            columns={columns(time)}
            rows={hosts}
            empty="No host or agent matches. A host is known from its first write on."
          />
          {total > hosts.length && <p class="none">{count(total - hosts.length)} more match. Give more of the name.</p>}
        </div>
      )}
    </Live>
  );
}

/** It searches on Enter and not on each key, since a search reads the raw store. */
export function FindHost() {
  const [name, setName] = useParam("host");
  // The field is uncontrolled, so that a refresh of the page does not undo typing.
  const field = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => void (field.current && (field.current.value = name)), [name]);
  const box = (
    <input
      type="search"
      aria-label="Host or agent"
      placeholder="Host or agent, then Enter"
      ref={field}
      onChange={(event) => setName(event.currentTarget.value.trim())}
    />
  );
  return (
    <Section title="Find a host" tools={box}>
      {name && <Matches key={name} name={name} />}
    </Section>
  );
}
