# Storing a summary, or asking its agents

For measured summaries, the price below has been replaced by [the cost of cells](the-cost-of-cells.md).

**Problem.** A dashboard that filters on service, region and route multiplies every summary by 20,000. By pod it is tens of millions of groups. Those requests went to the raw store,
although each needs only the hosts of one service.

| Option | Outcome |
|---|---|
| Choose for each hash partition | Not built. A bucket mixes one service on 18,000 hosts with thirty on 100, so every bucket would be worth storing. |
| Choose for each value, with a new kind of summary | Not built. |
| Store the widest values as an ordinary summary whose input lists them, and ask for the rest | Chosen. The binder already serves `service="a"` from `service=~"a\|b"`, so no node learns anything new. |

The widest values come from measuring the summary of which sources have which value. Each node passes on its 256 commonest.

## The price of asking

By processor time alone, asking wins unless someone keeps the dashboard open. What decides is latency, so asking is priced as a share of what raw costs, plus a wait that grows with the sources reached.
The constants are judgements. The first ones were too low in two ways:

- A summary of 600,000 groups lost to asking on the default fleet with its disks nearly empty, and the largest service would then have reached 45% of all agents on every refresh.
- On three agents, asking beat a smaller guess at a size that would have done. Up to 250 sources a guess now comes first.

Grafana writes All as a list of every value, so with such a variable no request ever reads the unfiltered roll-up. It is kept all the same, since a custom value of `.*` and
people's own queries do read it.

An instant panel over `$__range` used to keep each window for as long as the window itself. It now keeps five minutes of it.

## Measured

`terrace-fleet run --seed 77 --hosts 600 --agents 12 --engines 3 --aggregators 3 --series 200 --services 100 --history 30m --rate 30 --teams 0.8`, on loopback on a machine with a load of 70 to 110 on 32 cores, once each.
For the second row the engines had 6 GiB of disk, and the plan was measured and made again a second into the run. Every answer was checked, and all were right.

| Plan | Answers | Via agents | Read the store | Refresh p99 | First asking p99 | Agents' cores | Aggregators' cores |
|---|---|---|---|---|---|---|---|
| Store all that aggregates | 1,455 | 3% | 2 | 57 ms | 85 ms | 0.52 | 0.18 |
| Ask for the largest summaries | 2,331 | 25% | 11 | 106 ms | 123 ms | 1.24 | 0.52 |

The second row includes a rollout, so its cores overstate the difference. Ranges were at most 30 minutes. The answers that read the store were not traced; a stand-in does so for an agent that is slow.
No service here has 500 hosts, so storing only the widest was tested in the planner alone.
