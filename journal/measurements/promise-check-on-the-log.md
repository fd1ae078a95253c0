# The promise check on the log store

A model that wrote none of the product listed its promises, ran [the history checker](../../test/faults/history/README.md), and traced each failure.
Others made the fixes. The checker [had never passed whole](history-checker-on-the-log.md) on this store.

## The last run

    TERRACE_TEST_LONG=1 go test ./test/faults/history -v -timeout 60m -seed 586618 -clusters 21 -until 38m

It ran once, at abb9db08, with a seed drawn at random, for 36 minutes on a 32-core virtual machine beside the soak and other small work.
**It was whole, and it failed on the bucket.** All 632 faults were made, and each suite printed `left out: []`.

| | Folder | Partitioned | Bucket |
|---|---|---|---|
| Faults | 228 | 118 | 286 |
| Clusters that passed | 33 of 33 | 20 of 20 | **40 of 43** |
| Right answers | 229,300 | 108,253 | 339,962 |
| Wrong, with no warning of a gap | 0 | 0 | 0 |
| Not right, but warned of a gap that was not mended yet | 3,429 | 0 | 11,618 |
| Refused, each with a fault to excuse it | 12,768 | 265 | 17,921 |
| No reply, from an engine that was down | 197 | 439 | 509 |
| No reply, with no excuse | 0 | 0 | **3** |
| Answered where the checker wants a refusal | 0 | 0 | **1** |
| Acknowledged samples read back | 21,018,239 | 11,491,804 | 26,731,306 |
| Lost or changed | 0 | 0 | 0 |
| Restores, and the longest to be mended | 30, 43 s | | 42, 73 s |
| The longest takeover | | | 37 s |

### What failed

**Three graphs had no reply in 30 s,** in two clusters: under `restore a backup under a paused agent` and `... under a killed agent`, both in a rollout.
A restore voids the plan, so every graph is raw until it is built again. In those 45 s, over half of each cluster's requests took 5 s or more.
The load average was 470 to 500 then. That was the checker's own misjudgement: 21 clusters fit while some are on folders, but the bucket's suite is the longest, and ended with all 21 places.
The host also took up to 31% of the processors' time. Overload is the likely cause, and no run on an idle machine has proved it.
The weakness is real either way, and [was seen before](history-checker-on-the-log.md#overload): an overloaded engine holds a query past its client's patience, where it should refuse.

**One instant query was answered 65 s into a gap,** where the checker wants a refusal for 2 minutes. Its values were right, and it warned of the gap.
The admin had just cleared that gap: a raw query sent 0.4 s before it had the warning, and one sent 2 ms after it did not. Its panes were 5 s older than that, and 23 s newer than the audit that found the store whole.
`checkGaps` warns of such panes and does not refuse them, on purpose. The checker's rule does not know when a gap was cleared, so it is probably the rule that is wrong.
It was left as it is, and the run was not repeated. A rule as strict would note when `clear-gap` begins, and require the refusal of every answer that ends before then.

The next run should cap the clusters on buckets at about 14 on such a machine, and start them first.

## The promises, and how each was judged

"Each answer" means that every recorded answer is held against the Prometheus engine on the recorded writes.

| From | Promise | How the checker judges it |
|---|---|---|
| Brief | An acknowledged write is durable | Every sample is read back from the store after nine faults, and after each restore. No power is cut, and MinIO is never killed. |
| Brief | An approximate answer is complete and within its stated bound. Otherwise it is exact, or a clear refusal. | Each answer. A refusal needs a fault that excuses that engine, a 503, `unavailable` and a message. |
| Brief | A new plan serves only once it is ready, and reuses no state | No answer may name a staged or aborted generation. Each plan orders its summaries anew, so panes of another give wrong values. Reuse that gave right values would not be seen. |
| Brief | No pane counts twice | Each answer, also with cloned agents, two agents to a host, backlogs and HA pairs |
| Brief | No node exceeds its budget | The nodes' own reports, each second. The load is far below the budgets, so this is weak. |
| Contract | A good write gets 2xx or 503, a resend is harmless, and a second value gets a 400 | Each write, and a rival for each host |
| Contract | `as_of`, `evaluated_at`, `max_lag`, `source`, `via`, rounding, `infos` and `warnings` | Each answer |
| Contract | `sources_behind` | Each answer from summaries, between two bounds |
| Contract | Graphs go on, dated, while the store is down | Each answer, and a fault of its own |
| Contract | Replicas count once, and the store has each one's samples | Four faults of pairs, at one interval |
| Contract | `terrace wait` | After the last fault, planned queries must come from summaries. |
| Contract | A quota refuses new series with a 400, keeps the rest, and never refuses an active series or a repeat | New: a raw node is killed under a full team. |
| Contract | An install replaces only its owner's queries, and once admitted is served | Teams edit through a fold. New: with the leader or an engine killed just after an edit. |
| Manual | Queries that are drawn again and again are planned, and exact | Each answer. The totals now count those from summaries, to show that this happens. |
| Manual | A rule sees each write of up to 5 s after its time, and its alerts outlive its engine | New: its engine is killed or paused. Alerts are read from `ALERTS`, with no Alertmanager. |
| Manual | Writes and summaries go on without the nodes that they do not need | A fault stays up until they have been seen to, for at most 3 minutes. |
| Manual | Refreshes do not go back in time | Each pair of refreshes |
| Manual | A restore is mended in 5 minutes, and answers warn until the gap is cleared | Each restore. The values of answers that warn are not judged until the store is whole. |

**It does not judge these,** so this check says nothing of them: speed and the fleet's size; rejecting a plan that cannot fit, and the cascade; power cuts; faults of the bucket's own servers;
`sources_silent`; OTLP and Remote Read; bad data other than second values; samples over 45 minutes old; label look-ups; rules while the store is down; a quota over hosts that are quiet across a takeover; certificates; upgrades and imports.

### Planted bugs for the new faults

| Bug | Caught as |
|---|---|
| Rules do not wait 5 s | 13 was recorded where 16 was due |
| An engine does not read the state of alerts that it takes over | The alert was pending three times |
| A log's new owner does not look for active series in blocks | An active series got a 400. The first version of the fault missed this: it sent a repeat first, which reminded the owner of the series. |
| A query leaves the small plan once a fold is staged | Engines lost the plan for queries that they had served |

No bug was planted that mixes the panes of the small plan and the large one.

## What the runs before it found

| Fault | What happened | Cause | After the fix |
|---|---|---|---|
| `mute an owner`, after two restarts | One log had no takeover in 207 s | Each idle caller's first call made the owner beat, and so did its calls to itself. | 17 and 24 s |
| Any takeover after others | Five of 22 took 81 to 165 s, and instant queries were refused meanwhile | A restart counted as a takeover, and the wait doubled up to 160 s. | The worst of seven took 49 s |
| `cut the bucket off from an owner` | Two queries had no reply in 30 s | By the code and the answers' times: an engine took the owner's error for a sign of life, and needed 16 s to find the silence again. Those queries had waited 20 s before. | The slowest reply took 23 s |

The 207 s are not wholly explained. Four traced replays took 46 to 75 s, and idle callers account for at most about 130.

The checker was wrong once. It expected an install to get the very next generation number, but queries that are drawn now take numbers too.
It now counts the numbers that no status gave to those, and catches a planted extra generation. Another model checked that change.

### Overload, or the bucket?

An earlier run had failed in 15 clusters on a bucket, and left that open. Its examples fall in a few minutes, in clusters with unrelated faults.
Here, 16 of 16 such clusters passed 119 faults at a load average of 27 to 156. Then the load reached 340 for two minutes, partly by the checker's own doing.
Five clusters in two processes, on a folder and on a bucket, had refusals in the same 25 s, and at no other time. So overload alone gives that picture.
A sixth had one refusal half a minute later, 2 s after its engine's link was mended. That engine's other raw queries then took about 2 s, which is all that a silent store is given.

The fronts of the buckets run in the checker's process, which was held to six cores, and judging a cluster took all six. That may have hurt the bucket's clusters more. It was not measured.
Judging now takes eight cores at most, and the process has the rest. A cluster on a bucket takes about 1.1 cores and 2 GiB, and its answers are judged in under 10 s.
