# The promises of 0.5.0, and how each was checked

A model that did not write Terrace listed what the brief, the contract and [the guarantees](../../docs/guarantees.md) promise, and held records of clients' requests under faults against them.

**No run lost a sample or had a wrong value. The check is not whole, and some clusters failed.** One count was wrong, and is fixed in part ([30.1](../bugs/answers/a-new-aggregator-counted-too-few-silent-sources.md)).

## The runs

All had 8 virtual cores of a 32-core AMD EPYC whose other cores were busy. A whole seed has about 700 faults, and needs about 20 core-hours by estimate. There were 15 for everything.
So no seed was run whole. Faults and answers count only for clusters that were judged.

| Run | Commit | Seed | Suite | Faults | Answers | Samples read back | Clusters that passed |
|---|---|---|---|---|---|---|---|
| A | 87c5c562 | 586618 | All three, 8 at a time. Stopped after 31 minutes. | 135 | 208,973 | Not counted | **9 of 15** |
| B | d9562ead | 586618 | Bucket, 6 at a time | 98 | 214,770 | 8,251,249 | **7 of 12** |
| C | 33277fee | 60173 | Folder, 5 at a time | 58 | 99,220 | 5,540,278 | 9 of 9 |
| D | 33277fee | 60173 | Bucket, its own faults | 12 | 26,012 | 1,299,680 | 2 of 2 |
| E | 3992762c | 100661 | Folder: mended rules, restores, and outages of the store and of aggregators | 14 | 46,954 | 2,254,367 | **2 of 3** |
| F | 3992762c | 100661 | Bucket, with the faults of the two clusters that were catching up; partitioned | 17 | 21,795 | 1,615,800 | 3 of 3 |
| G | c5fe116f | 100661 | Bucket, 3 at a time | 15 | 24,239 | 1,866,145 | 3 of 3 |

Run A had the old checker, and run B a draft of the new one. The new faults change each seed's order, so B does not repeat A's.

| Run | Commit | What | Result |
|---|---|---|---|
| Outside checker, seed 7501 | 33277fee | 5 minutes, with faults on 63 nodes | 1,034 answers were right, and 445,860 samples read back. It flagged about a hundred for the warning of overdue sources, which is newer than it is, and compared none of their values. |
| The same, taught that warning, seed 7502 | 3992762c | 5 minutes, 65 nodes | 942 were right, and 411,340 read back. Two look-ups were flagged for `terrace:rule:note`, which the manual describes. |
| Soak, seed 4817 | 87c5c562 | 121 minutes. Its last 10 shared their cores with other tests. | **It [failed](#the-soaks-end).** 75,800 answers were right and none wrong, and none of 57.6 million samples was lost. Seed 20851 was not run. |
| U | 33277fee | `test/system/upgrade -run 'OpensWhole\|IsRestored\|OpensAFolder\|OpensTheFolder\|StartsOnABackup\|AgentsResend\|FifthRelease\|TwoRings'`, with the backups of every release | All passed. |

The outside checker shares no code with Terrace, and is not in the repository. It sends untidy data and random PromQL under overlapping faults, with pairs, rules, owners' edits and a quota.

## What failed

| Run | Clusters | What | Cause |
|---|---|---|---|
| A | 5 | 1,298 refusals, and 65 replies after 25 s | The cores were overloaded. |
| B | 4 | 271 refusals, and 52 replies after 25 s | The same |
| B | One of those 4 | 53 answers with `sources_silent` too low, as all aggregators restarted | Probably 30.1, which that commit had |
| A, B | 2 | 4 true, dated answers, each saying that summaries were catching up | The checker was older than that part of the contract. |
| Soak | | 5 true, dated answers, as a pause of the raw node for about 70 s ended | The same. That commit has the old checker. |
| E | 1 | A planned graph was refused 3 s after an outage of the store. | The contract demands that refusal, and the checker does not know it. |

**The refused graph.** The store had been down for 100 s, and a pane of that time was not built yet. We first took the refusal for a bug, since most of the graph's steps were older.
But its service is in no answer of the whole record, so the other steps were empty. The contract refuses a graph that leaving steps out would make empty.
The checker knows that exception only for open bounds. It was left so, and can fail in this way again.

**Overload.** In run A the cores were 97 to 100% busy from the 16th minute to the 27th. Replies of over 10 s came in the same minutes in all eight clusters whose records were kept then, and ceased in the same lull.
In run B they were over 93% busy nearly throughout. Its examples fall in the same few minutes in different clusters, and most while the reviewer compiled or linted on those cores.
One handover of a log took 7 s then. That was a mistake of sizing: a cluster on a bucket takes 1.3 cores, and not one.
It still shows that **the promise of a reply within 25 s does not hold on starved cores.** The slowest took 28 s in run B, and in run A some had no reply in 30.

**Catching up.** Three of the four answers came within 2 s of the end of an 86-second outage of the store. One came 12 s after all aggregators had returned.
The contract allows a dated answer while a cluster catches up, and the manual gives 20 s. The checker now excuses that reason for so long after such an outage.
This makes the test looser. A second model reviewed it, and found that the first version also excused the time in which all aggregators are down. That was mended.

During a restore, the checker at first excused only a raw node's overload. It now excuses an engine's too, as the guarantee does. That came from reading, and not from a failure.

## The promises

*History* is runs A to G. A promise that is *not checked* here may have tests of its own, which the guarantees name.

| The brief | How | Result |
|---|---|---|
| An acknowledged write is durable in the raw store. | History reads back every sample, native histograms and staleness markers included. The outside checker does too. | Held. Power cuts: not checked. |
| An approximate answer is of complete panes of one generation, and within its bound. Otherwise it is exact, or refused clearly. | Every answer against the Prometheus engine. Each rollout changes the summaries. | Held |
| A new plan serves only once it is ready, and reuses no state. | Each answer's generation against the statuses | Held. Reuse shows only as a wrong value. |
| No pane counts twice, across crashes and retries. | The values, with resends, clones and two agents | Held |
| No node exceeds its budget. | A status each second | Held, far below the budgets |
| A plan that cannot fit is rejected. The cascade of 250,000 groups. | | Not checked |
| 300 ms at 40,000 hosts | | Not checked |

| Writes | How | Result |
|---|---|---|
| A good write gets 2xx or 503, and a resend is harmless. | History, every write | Held |
| A second value gets 400, and the first stays. | A rival for each host, every 5 s | Held |
| Writes go on without controllers, aggregators and engines, and beside a takeover. | Each fault waits for the writes that it should spare. | Held |
| Bad data gets 400, and the rest is kept. A quota refuses only new series. | The outside checker | Held |
| Certificates, renewals, revocations and teams' rights | | Not checked |
| Ended hosts keep no new one out. Limits on size and age. | | Not checked |
| Adjacent releases roll. | | Not checked |

| Answers | How | Result |
|---|---|---|
| An answer reflects each write before `as_of`, meets its target, and is within `max_lag`. | History; the outside checker | Held |
| A series counts once, from two agents, a clone or an HA pair. A pair shows only samples that were sent. | History; the outside checker | Held, in few and simple faults of pairs |
| `sources_behind` | Between two bounds, in answers from summaries | Held |
| `sources_silent` | Between two bounds | **Broken** in A and B (30.1). Held in C to G, after the fix. |
| A cut-off region is named within 45 s. | No region here has 10 hosts of the record. | Not checked |
| Refreshes do not go back. | History; the outside checker | Held |
| A reply comes within 25 s. | History | **Broken** on starved cores, in A and B |
| A query is refused only for the store, a gap or overload. | History | Held by the guarantee's words, as overload is among them. The checker allows less, and failed in A and B. |
| Dated answers are true, and warn. A healthy answer has no warning. | History | Held |
| A planned graph gets a dated answer while nothing fresh can be had. | History | Held. One that would have been empty was refused, in E. |
| Rounding. Remote Read. The console. Commands' output. | | Not checked |

| Plans and rules | How | Result |
|---|---|---|
| After `terrace wait`, planned queries come from summaries. | The end of each cluster | Held |
| Summaries go on without any one node, the controllers or a region. No admitted edit is lost. | Each fault waits for fresh summaries. | Held |
| A rule sees each write within 5 s, and its alert outlives its engine. | History; the outside checker | Held |
| Recorded points and `ALERTS` are mended. | New faults: a backlog with an incident, and then a kill of the engine, a kill of the store, or a restore | Held |
| Alerts wait for overdue input. A lost region pages once. | | Not checked |

| After a restore | How | Result |
|---|---|---|
| Every sample is back within 5 minutes. | History | Held. The longest that was counted took 69 s. |
| No answer passes the hole off as whole. Only requests for drawing read it, with a true `as_of`. | History | Held |
| `plan rollback` brings back a lost plan. | History | Held |
| A lost value keeps its place while its agent is down. | | Not checked |

| Earlier releases, in run U | Folders | Buckets | Backups |
|---|---|---|---|
| 786a945, 3e0808c, 8b12857 | Stopped and killed | Cortex's blocks, moved to MinIO | A copy of the store's folder. CI has only the last release's, and `-every-backup` all three. |
| 3b452cf, fa30e3c4 | Stopped and killed | Killed, on MinIO | `terrace backup`, to a folder and to a bucket |

## The checker's own gaps

| Id | State |
|---|---|
| 8.2 | Open. No seed was run whole. |
| 8.3 | Open, and untouched |
| 8.4 | Its two parts are closed. From 10 s after a restored store answers, only a gap or overload excuses a refusal. `sources_silent` has a lower bound, and is now judged in raw answers too, where it had been skipped. Any warning is still accepted until a restore's gaps are cleared. |
| 8.5 | Open, and untouched. The rest of 30.1 has a marked test. |
| Native histograms | The hosts already wrote them, five series each. Two panels take their quantiles, and the audit compares their buckets. All have one schema. |

The new checks of the judge have unit tests. That of mended rules first requires that the points are wrong. None was tried with a planted bug.

## The soak's end

It failed in three ways. Memory, open files, goroutines and lag levelled off on every node.

- **21 answers were dated, with a warning, outside a fault's excuse.** Five are those above. Sixteen came in its last ten minutes. The two of those that it printed were 75 s old, as after another pause of the raw node.
- **The aggregators' files of panes did not level off.** Their sum was 319, 429 and 543 MiB in the three thirds, and 474 was allowed. That is not traced. They hold up to a day, within a budget, so two hours may only be too few.
- **A pair's rate was 19.77 for 20,** which is right if the window begins with a change of replica. The test asks for the samples to see that, and the raw node was paused just then.
  Opened afterwards, the store gave the same 19.77, and showed that change. So the answer was right, and the test takes a failed request for a no.
