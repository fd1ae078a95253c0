import type { TierStatus } from "../api/admin";
import type { TierReport } from "../api/report";
import { bytes, plural } from "../format";
import { memoryTone } from "../health";
import { Bar, Fact } from "../ui/parts";

function Budget({ planned, live }: { planned: TierReport; live?: TierStatus }) {
  const budget = live?.budget || planned.budget_bytes;
  const used = live?.memory ?? 0;
  return (
    <div>
      <h3>{live ? plural(live.nodes, planned.tier) : `${planned.tier}s`}</h3>
      <Bar share={used / budget} behind={planned.reserved_bytes / budget} tone={memoryTone(used, budget)} />
      <dl class="facts">
        <Fact name="In use" hint="Now, by all generations and the work in hand. The solid bar.">
          {used > 0 || live?.process?.ceiling ? bytes(used) : "unknown"}
        </Fact>
        <Fact name="Predicted" hint="By this generation, at the sizes it was planned with">
          {bytes(planned.predicted_bytes)}
        </Fact>
        <Fact name="Reserved" hint="By this generation, with room to grow. The pale bar.">
          {bytes(planned.reserved_bytes)}
        </Fact>
        <Fact name="Budget">{bytes(budget)}</Fact>
        <Fact name="Whole process" hint="All the memory of the node that is nearest to its ceiling, and that ceiling">
          {live?.process?.ceiling ? `${bytes(live.process.used)} of ${bytes(live.process.ceiling)}` : "unknown"}
        </Fact>
      </dl>
    </div>
  );
}

export const Budgets = ({ planned, live }: { planned: TierReport[]; live: TierStatus[] }) => (
  <div class="tiers gauges">
    {planned.map((tier) => (
      <Budget planned={tier} live={live.find((t) => t.tier === tier.tier)} />
    ))}
  </div>
);
