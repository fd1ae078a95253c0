import { useMemo } from "preact/hooks";
import { getFleet, type Fleet, type Status } from "../api/admin";
import { count } from "../format";
import { useLoad, type Loaded } from "../load";
import { href, type Params } from "../route";
import { Empty, Fact, Live, Notice, Toned } from "../ui/parts";
import { Problems } from "../ui/problems";
import { FindHost } from "./host";
import { LateAgents, Nodes, Shards } from "./lists";
import { Regions } from "./regions";
import { StoreLogs } from "./store";
import { Lag, Late, regionName, ShardLag, Shared } from "./tally";

const Totals = ({ status: s }: { status: Status }) => (
  <section class="card" aria-label="Totals">
    <dl class="facts">
      {s.tiers.map(({ tier, nodes, down }) => (
        <Fact name={`${tier}s`}>
          {tier === "agent" && nodes === 0 && s.fleet.unreported ? "unknown" : count(nodes)}{" "}
          {tier !== "agent" && down > 0 && <Toned tone="bad">({count(down)} down)</Toned>}
        </Fact>
      ))}
      <Fact name="Sources">{s.fleet.sources === 0 && s.fleet.unreported ? "unknown" : count(s.fleet.sources)}</Fact>
      <Fact name="Late agents" hint="Agents that a stand-in answers for">
        <Late of={s.fleet} />
      </Fact>
      <Fact name="Shared sources" hint="Sources that a stand-in evaluates although no agent is late">
        <Shared of={s.fleet} />
      </Fact>
      <Fact name="Worst shard lag" hint="The longest time since a shard's last complete round">
        <ShardLag of={s.fleet} />
      </Fact>
      <Fact name="Worst engine lag" hint="How far as_of is behind">
        <Lag ms={s.lag} />
      </Fact>
    </dl>
  </section>
);

const within = <T extends { region?: string }>(all: T[], region?: string) =>
  all.filter((item) => !region || regionName(item.region) === region);

function Overview({ fleet, status, params }: { fleet: Fleet; status?: Status; params: Params }) {
  const { region } = params;
  const shards = useMemo(() => within(fleet.shards, region), [fleet, region]);
  return (
    <>
      {status && <Problems status={status} />}
      {status && <Totals status={status} />}
      {fleet.total === 0 ? (
        <Empty title="No agent has written yet">
          Point a Remote Write sender at an agent's <code>/api/v1/write</code>, and it appears here.
        </Empty>
      ) : (
        <>
          <FindHost />
          <Regions fleet={fleet} params={params} />
          {region && (
            <Notice tone="info" title={`Below: only ${region}.`}>
              <a href={href("fleet", { ...params, region: "" })}>Show all regions</a>
            </Notice>
          )}
          <LateAgents key={`late ${region}`} shards={shards} />
          <Shards key={`shards ${region}`} shards={shards} />
        </>
      )}
      {status && <Nodes key={region} nodes={within(status.nodes, region)} />}
      {status && <StoreLogs logs={status.store.logs ?? []} />}
    </>
  );
}

export function FleetPage({ params, status }: { params: Params; status: Loaded<Status> }) {
  const fleet = useLoad(getFleet, [], 5000);
  // The page is as old as the older of its two sources.
  const both =
    status.error && !fleet.error ? { ...fleet, error: status.error, detail: status.detail, at: status.at } : fleet;
  return <Live of={both}>{(f) => <Overview fleet={f} status={status.data} params={params} />}</Live>;
}
