# Every replica of an HA pair is stored, and a read chooses

**Problem.** Agents chose between replicas while writing, first [for each series](../replaced/ha-pairs.md) and then [for each target](../replaced/bug-pair-mixes-replicas.md).
That took 4,400 lines and a lease. It still lost acknowledged samples and stalled healthy pairs, and 16 of the README's known issues were its own.
Each of its last three patches brought another. A wrong choice at write time is final, and a safe one has to wait.

Some of the rules below [have changed since](slow-pairs-and-holes.md).

## The oracle

`test/pairs` plays Prometheus servers with queues, rules, restarts and lost targets. Prometheus's engine answers 20 queries every 5 s on a server
without faults. A point is wrong if it lies outside all that this truth answers within about two intervals. Labels change twice in 100 s and every run has
faults, so the counts are for comparing, and far above real life.

## Which design

A prototype ran each of these in that model. The rules of other systems are rewrites. These are wrong points in 10 runs of a story.

| Design | No fault | Rolling restart, empty disks | The leader dies with half a scrape sent |
|---|---|---|---|
| The union of all samples | 23,378 | 29,926 | 9,849 |
| The last sample in each slot, as VictoriaMetrics | 4,897 | 6,237 | 1,577 |
| A penalty for switching, as Thanos | 3,347 | 8,546 | 2,911 |
| One sender elected at write time, as Cortex | 0, and 339 samples lost | 7,364, and 810 lost | 3,088, and 224 lost |
| A replica for each step of a query | 0 | 7,307 | 202 |
| Each series judged by its own copies | 3,327 | 7,153 | 1,298 |
| A leader for each target, elected from beats | 0 | 432 | 0 |

A series' own copies cannot tell "this replica has not seen that label" from "this replica is dead". So each write adds a beat for its target. Thanos's rule gave
answers that depend on the span in 54 of 60 worlds, which panes cannot use. A choice for each step cannot live under a querier, and would be written twice.

## What the rules gained since

400 random mixes of faults, on seeds from 30,000, which were run once, when the rules were final. The prototype's figures are from rounded shares.

| | False resets | Torn | Doubled | Failed joins | Gaps |
|---|---|---|---|---|---|
| Points judged | 1,812,176 | 2,447,464 | 1,903,984 | 271,740 | 7,737,616 |
| The prototype | 12,790 | 640 | 11,010 | 3,270 | 14,240 |
| Terrace | 6,304 | 656 | 10,097 | 2,942 | 13,354 |

The aim was no kind more common than in the prototype. **Torn points miss it:** by 3% here, and by 6% on the tests' seeds (869 for 822). They are the price of borrowing, below.
`reference.json` lists each such excess. Unless stated, the figures that follow are from seeds from 0, with 10 runs of a story or 200 mixes.

### A leader that reaches fewer targets

Its recorded sums are lower, and a rule's target has no `up` to show that.

| Rule | Resets: the leader goes blind | Resets: a pause, and the heir reaches fewer | Mixes |
|---|---|---|---|
| None | 2,450 | 2,501 | 5,567 resets |
| Silence counts only after 45 s | 2,450 | 0 | 7,010 resets, and more of every other kind: restarts go unseen |
| Borrow the values of a settled replica that is ahead by 90 s, and only rises | 0 | 2,254 | |
| The same, from any replica if the leader has not fallen. **Chosen.** | 0 | 0 | 2,570 resets |

The first form looked 90 s ahead to see whether the other replica fell too. That would let any write change the past, which [costs too much](ha-pairs-touched-the-past.md).
Without it a true fall shows late, and tears if the other replica then dies with a scrape in part. In 400 mixes that was 750 torn points when a series passed for a counter after 5 minutes
without a fall, and 693 after 8. The model has sums that fall every 400 s, which flatters the second figure. The death of the fuller replica is still a reset: nobody has the sum.
Ranking a rule's target by the `up` of other targets was not built, since they are other sources, which an agent need not have.

### A leader that dies with a late queue

| Rule | Torn, with a queue 3 minutes behind | Why not |
|---|---|---|
| None. **Chosen.** | 1,023 | |
| Backdate by 4 minutes | 0 | Every election would end all memos, which allow 3 minutes. It only moves the limit. |
| An overdue `up` counts as a failure | 709 | It sees one queue in four. One missed scrape of a second path moved the lead and back, and left a gap. |
| Count the samples in each beat | Not built | A scrape comes in several requests, which may repeat. |

Prometheus stops reading its log when any queue is full, at 10,000 samples by default. So one queue falls minutes behind the others only in a small sender that has several.

### Two pairs with one target

| Rule | Gaps, two pairs | Cost |
|---|---|---|
| None. **Chosen.** | 19,774 | |
| Show a series from its start, once it has lasted 90 s | 16,713 | Looks ahead. |
| Need no 5 minutes of a replica if the leader is as young | 14,218 | Doubles after a restart: 1,518 for 1,167. |
| Both | 10,223 | Doubles in mixes: 10,146 for 7,250. |
| Show at once what two followers have | 8,112 | Eight healthy replicas: 2,247 failed joins for 0. |
| The first two, only for what two followers have | 10,244 | Doubles in mixes: 7,659, and failed joins 2,020 for 1,783. Looks ahead. |

Each takes from pairs that are set up rightly. Nothing in the samples tells a second pair from a restarted replica that records old labels. **The write-time filter showed these series at once, and did better.**

### The change of leader itself

| Change | 400 mixes | |
|---|---|---|
| Leave out the old leader's scrape within half an interval of the new one's | Doubled 14,291 to 13,582, torn 674 to 635, gaps 18,916 to 19,579 | Chosen. Two real servers had shown 53 samples where at most 52 fit. |
| The same when the new leader's term begins at its very first scrape, by the interval after it | On the tests' seeds: doubled 11,921 to 11,776, gaps 20,754 to 20,787 | Chosen. The real servers failed again, with 46 for 45. With `-long`, the story "rolling, empty disks" now has 15 gaps in 173,160 points, all in one histogram's quantile, and fails its ceiling of 5. That ceiling was left as it is. |
| Keep that scrape if it is the old leader's first after a break | Doubled 11,776 to 11,830, and no fewer gaps | Dropped |
| Also carry the heir's last value in, for a series that was not shown | Gaps down 4%, doubles and failed joins up 2% | Not kept. |
| A replica with one beat is silent after 5 minutes, not 135 s | | Chosen. A pair that scraped every 10 minutes counted twice. |

## Choices in building it

- **The stored label names the target's labels.** So readers have no settings to disagree on.
- **An agent's key puts the replica last.** Copies are then neighbours, and a scan holds one series at a time. A raw store sorts them apart, so `View` holds a selector's copies at once, and charges for them.
- **A read without replicas takes one request.** A look at the index for copies goes with the plain read, and only if it finds some is all asked again.
- **Samples without a replica never change others.** At an upgrade, the last of them are lowered to the first copy, where at other seams the later are held. Otherwise every write would have to touch 90 s more.
- **A source is behind by its foremost replica.** The first form forgot a series once it had ended, so a dead replica's copy counted as behind, and then as silent for a day.
- **A copy past the series limit gets 503 only if its series was stored without a replica.** Counting its partner's copy as known would stall both replicas of a pair that floods.

## Real servers

Two or three Prometheus servers, one run each: a rolling restart on empty disks at 45 s scrapes had no false reset. With rules and hung requests, pauses and a killed agent, each server blind in turn,
and three replicas, none of 4,059 histograms was torn.
