import { useLayoutEffect, useRef } from "preact/hooks";
import { getHosts, type Host } from "../api/admin";
import { ago, count, timestamp } from "../format";
import { useLoad } from "../load";
import { href, useParam } from "../route";
import { Badge, Live, Section } from "../ui/parts";
import { numberColumn, Table, textColumn, type Column } from "../ui/table";
import { regionName } from "./tally";

const stateTone = { reporting: "good", late: "warn", silent: "bad", unknown: "warn" } as const;

/** Links to the host's series as they last were. */
function Name({ host: { source, state, last_sample } }: { host: Host }) {
  const at = source.indexOf("=");
  if (at < 0) return <>{source}</>;
  const expr = `{${JSON.stringify(source.slice(0, at))}=${JSON.stringify(source.slice(at + 1))}}`;
  const end = state === "silent" && last_sample ? timestamp(last_sample + 999) : "";
  return <a href={href("query", { expr, end, view: "table" })}>{source}</a>;
}

function lastSample(h: Host, time: number): string {
  if (h.last_sample) return `${ago(h.last_sample, time)}, at ${timestamp(h.last_sample)}`;
  return h.state === "unknown" ? "the raw store did not answer in time" : "none in the last 2 days";
}

function Agents({ host, time }: { host: Host; time: number }) {
  if (host.agents.length === 0) return <>none: it is written straight to the store</>;
  return host.agents.map((a) => (
    <div title={a.name}>
      {a.id} {a.late && <Badge tone="warn">late</Badge>} <span class="muted">wrote {ago(a.wrote, time)}</span>
    </div>
  ));
}

const columns = (time: number): Column<Host>[] => [
  { name: "Host", cell: (h) => <Name host={h} /> },
  { name: "State", cell: (h) => <Badge tone={stateTone[h.state]}>{h.state}</Badge> },
  { name: "Last sample", cell: (h) => lastSample(h, time) },
  { name: "Agent", kind: "wide", cell: (h) => <Agents host={h} time={time} /> },
  textColumn("Region", (h) => regionName(h.region)),
  numberColumn("Shard", (h) => h.shard, String),
  textColumn("Aggregator", (h) => h.aggregator ?? "none reports"),
];

const noMatch = "No host or agent matches. A host is known from its first write on.";

function Matches({ name }: { name: string }) {
  const found = useLoad((signal) => getHosts(name, signal), [], 15_000);
  return (
    <Live of={found}>
      {({ hosts, total, time, partial }) => (
        <div>
          <Table columns={columns(time)} rows={hosts} empty={noMatch} />
          {total > hosts.length && <p class="none">{count(total - hosts.length)} more match. Give more of the name.</p>}
          {partial && <p class="none">A log of the raw store does not answer, so more may match.</p>}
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
  useLayoutEffect(() => {
    if (field.current) field.current.value = name;
  }, [name]);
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
