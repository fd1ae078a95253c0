**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# Runs of the history checker

These runs are of the design before the log store, on the embedded TSDB and on Cortex. [Later ones](../measurements/history-checker-on-the-log.md) have their own entry.
All had seed 60173, and none made every fault twice.

| Commit | Faults | Right answers | Wrong | Samples read back | Lost | Clusters that failed |
|---|---|---|---|---|---|---|
| a83fb03 | 307 | 207,084 | 321 | 27,188,956 | 1,379 | 6 of 45. A second power cut took samples that had been sent again ([lost writes](lost-writes.md)). One read began while agents were sending again. Two answers showed part of a write after clocks were ahead. A controller at a new address did not join. One warning was right, and the checker wrong. |
| 0292e33 | 254 | 161,390 | 0 | 21,771,127 | 0 | 3 of 36: [a count](../bugs/answers/bug-sources-behind-from-another-round.md), [a refusal](bug-new-leader-reopened-a-loss.md) and [omitted warnings](bug-loss-warnings-omitted.md). |
| a922847 | 249 | 164,843 | 0 | 20,924,857 | 0 | 3: [a refresh](../bugs/answers/bug-floor-hidden-by-an-earlier-note.md), [a count](../bugs/answers/bug-backlog-outlived-its-end.md), and [a check that was wrong](../bugs/tests/scrape-check-read-through-a-refusal.md). |

At `-clusters 7` on 28 cores, the checker's own clusters take the load average to about 300. Each failure under that load had a cause that could be traced from the kept records.

## The last run

`-clusters 7 -until 32m` at commit 9924d6b, on 28 cores of an AMD EPYC virtual machine, beside other tests. The load average passed 300. On the embedded store and on Cortex every fault was made twice.
On rings, 34 makings were left out for lack of time.

| Store | Faults | Right answers | Wrong | From summaries | Points compared | Refused | Failed | Samples read back | Lost |
|---|---|---|---|---|---|---|---|---|---|
| Embedded | 184 | 104,965 | 0 | 81,455 | 26,004,498 | 4,633 | 5 | 13,463,630 | 0 |
| Cortex | 170 | 116,965 | 0 | 91,317 | 26,567,531 | 12,316 | 21 | 13,499,876 | 0 |
| Three rings | 102 | 92,878 | 0 | 77,335 | 20,593,467 | 22,663 | 57 | 9,541,669 | 0 |

None was loose or stale. On Cortex and rings, 72 right answers showed part of an unacknowledged write. Ten clusters failed, and [none is traced](../bugs/tests/open-history-checker-under-overload.md):

| Clusters | What happened |
|---|---|
| 4 on Cortex, 5 on rings | 78 queries timed out, and 136 were refused, where no fault allows it. The refusals that were logged name overload, or a store that had not answered for 7 s. |
| 1, embedded | After a restore of store and catalog, a host that wrote through an agent was taken for a direct source. |

Three later changes have met only the faults that CI makes. One fixed [a loss in a new embedded store](young-head-swept-history.md) that this checker did not find.

## Speed under faults

Each is one run of `terrace-fleet run`, with 1,500 series and one agent for each host, and 2 engines. Every answer was right.

| Situation | Target | Measured | Run |
|---|---|---|---|
| 1% of agents stopped and one aggregator killed | 99.9% from summaries | 100% of 8,880 | A |
| | p99 under 300 ms | 99 ms | A |
| | At most 50 s behind | 20.7 s at most | A |
| An engine killed | No query to another fails | None failed; 4 sent to the killed one were rerouted | A |
| A quarter of the agents and aggregators stopped together | Summaries again in 2 minutes | Never interrupted: 100% of 6,663, p99 109 ms, 25.2 s behind at most | B |
| A new generation with 24 hours of history | Serves in 5 minutes | 28 s | C |

    A: --hosts 250 --rate 50 --duration 3m --fault 0s:stop:agent:1% --fault 60s:kill:aggregator --fault 120s:kill:engine
    B: --hosts 250 --aggregators 4 --rate 50 --duration 135s --fault 10s:stop:agent:25% --fault 10s:stop:aggregator:25%
    C: --hosts 20 --history 25h --rate 20 --duration 2m --share 0.2 --newest 20 --audit 0.05 --fault 10s:install

A and B had one hour of history, and an 8-core AMD EPYC virtual machine for the cluster and the load together. C shared 32 cores
with other work. A killed node is restarted at once. In B the stopped agents are spread over all shards.

## On separate machines

This run, the speeds above and the first six planted bugs are older than commit 90c0088, when stand-ins did not yet race agents.
Fourteen virtual machines with mutual TLS: the embedded store, 3 controllers, 2 aggregators, 3 engines, 24 agents on 4 machines, and
one for the clients. For 7 minutes, 24 hosts of 1,500 series wrote while 30 queries a second arrived. The clients were
[`terrace-fleet write`, `query` and `check`](../../test/fleet/README.md#many-machines-or-other-systems), with `--audit 1 --skew 100ms`.

| Faults | On |
|---|---|
| 8 power losses, which drop what was not synced | The store, 6 agents, all controllers, an aggregator, an engine, all agents and 2 s later the store, all engines |
| 7 clock steps of 5 minutes, and back | Two machines of agents, an aggregator, two engines, all controllers, the store |
| 2 partitions | 6 agents from all but the store; an engine and an aggregator, one way |
| 2 installs | During the first partition; 4 s before all agents lost power |

Of 12,709 queries, 12,633 were right and none was wrong. The partitioned engine refused nine. Another 67 failed, which matches
the 2 s in which every engine was down.
None of 6,363,026 acknowledged samples was lost.

### Rings that lose power

Fifteen virtual machines at commit aa1169a: two rings of three with 4 cores and 16 GiB each and the shipped file, 2,000 agents on eight machines, and
one with 3 controllers, 3 aggregators and 2 engines. Hosts sent 250,000 samples a second for 12 minutes, and 21 queries a second arrived for 8 of them.
Traffic went through tunnels with a round trip of 3 ms. The machines' kernels wrote back after 10 minutes, so each replica could lose all of its last log segment.

| Power cut, for 20 s | Until Cortex was ready | From its last machine being ready until the last agent had sent again |
|---|---|---|
| One ring, with 40 agents paused for 75 s across it | 31 s | 2 min 1 s |
| Both rings, 3.5 minutes later | 33 to 77 s | 2 min 55 s |

The audit (`terrace-fleet check --audit 0.3`) read all series of 600 hosts, 46,381,933 samples, and three series of every host. None was lost or changed.
Of 9,991 queries, 3,576 were right and none was wrong; 3,325 had their values compared. Another 6,001 were refused and 414 timed out, since summaries stopped too
whenever a stand-in was needed. Sending again filled the rings' cores, and live writes waited up to 2 minutes.
[Another entry](lost-writes.md) has the other runs.

## Planted bugs

| Bug | Fault | Caught as |
|---|---|---|
| The raw store acknowledges without `fsync` | Power loss, on separate machines | 828,000 of 850,939 samples lost |
| An agent's panes of the old generation pass for the new | `kill aggregator in a rollout` | 59 wrong answers of 478 |
| A late agent is counted twice | `pause agent` | 20 of 249 |
| A late agent is left out | `pause agent` | 19 of 248 |
| A late sample's repair is skipped | `backlog of 30 minutes` | 147 of 504 |
| A stand-in ignores a cut-off agent's markers | `backlog to a cut-off agent` | 120 of 507 |
| An agent takes late samples unread after a second agent has claimed their source | `contradict what a second agent took`, on rings | 5 second values taken, and 6 of 884 |

The first is `syncFile` in `internal/role/raw/logs.go` returning nil. The last is `isChecked` in `internal/role/agent/foreign.go` ignoring the controller's
answer, and the others are edits from `test/simulation/run/bugs.go`. The history checker gets them with `GOFLAGS=-overlay=FILE`.
