# A review of the changed tests, and of the arguments that something has no fix

**Done by** a model that wrote none of the code. It read the changes to tests, checkers and CI since fa30e3c4, and tried to break each claim
that two histories look alike and need different answers. The verdicts come from reading, except where a run is named.

## The arguments

A claim *stands* if no fact tells its histories apart and no answer is right in both. It is a *choice* if there is such a fact or answer, at a price
that we do not pay. The manual must not say of a choice that no code could fix it.

Most claims that fell had one flaw. They showed that the histories look alike, and took for granted that they need different answers.
But a 503, a page of Terrace's own, or the other replica's view is often right in both.

| Claim | Verdict | Why |
|---|---|---|
| 1.19, the last segments | Stands | A bucket that loses acknowledged objects can lose any note too. The window of a second is a choice. |
| 1.19, an unmounted volume | Choice | A flag at the first start would tell. We keep a first start that needs none. |
| 2.5, an unknown agent | Stands if the aggregators are lost too, or for the last round | A surviving aggregator knows each source's writers. Not asking it is a choice. |
| 2.5, a moved host and a fast sample | Choice | A 503 is right in both. We let fresh samples of known hosts pass. |
| 2.5, refused future times after a takeover | **Broken**, and fixed | The store had the fact, and forgot it. |
| 17.7, future samples | Choice | A good write may get a 503, as it does when the raw node is behind. We keep writes going. One wrong clock is inside the fault model. |
| 17.5, a clock that stays ahead | **Broken**, and fixed | It does not look like senders that have stopped, since samples keep arriving. One page that says how far they are behind is right whichever clock is wrong. |
| 4.11, a cut-off engine | Broken before this review, by [vouchers](../decisions/vouchers-in-alertmanager.md) | The rest stands: no engine reaches both the store and that Alertmanager. A voucher that is slow to be found is a race, and no limit. |
| 1.17, a flood of names | Stands | A 503 would stop the shared sender's known hosts. It applies to a certificate with a prefix too, for names with that prefix. |
| Export, a request for each bad sample | Stands as a bound | The loss in streaks is a choice of requests over samples. |
| Export, a receiver that kept the rest | Stands | Its answer in Remote Write 1.0 has no count. |
| Export, "too old" and "refuses all" | **Broken**, and fixed | Only the first receiver takes a newer sample. See below. |
| Export, an ordered receiver that is mended | **Broken**, and open | See below. |
| 3.6, a recorded series that only the follower has | Stands | A restarted replica records the same samples for a label that is gone. |
| 3.6, a scraped one | **Broken** as a proof, and kept as a choice | The follower's whole target is a healthy server's view in both histories. |
| 3.9, a label that changes in a restart | **Broken** | One replica is sound, and answers alike in both. The test had asked only the other. |
| 3.9, slower than hourly | Choice | The same histories exist at 15 s, where we pick the healthy pair. The reason is how far back a read looks. |
| 3.5, a gap while the leader's round is not yet due | Choice | The stores differ once it is overdue. The gap stays because a write revises only 4 minutes. |
| 3.5, a queue that is late across a takeover, and two changes of leader in a few rounds | No limit | They are open bugs. |
| 14.7 | Stands where the replicas do not overlap | Otherwise an earlier change of leader could avoid the gap, so it is a choice. |
| A gauge and a lagging counter, two pairs on one target, a series dropped with no marker | Stand | |

### The export's two losses

The test of a receiver that refuses everything had a backlog of 55 minutes, and the rule that blamed age began at an hour. With 5 hours of 100 series,
and 20 minutes of refusals, three runs lost 29,296 to 29,856 of 30,000 sound samples. After [the fix](../replaced/what-an-export-may-give-up.md), three lost none.

The second was open at this review. The receiver insists on order, takes empty requests, and refuses every sample for a while. The same backlog then loses 2,724 samples
after 7 s of refusals, 4,199 after 40 s, and 10,921 after 130 minutes. With no refusals, or with 40 s of them and a backlog of 20 minutes, it loses none.
The cause is no look-alike. `catchUp` lets the export go ahead of samples that were refused alone, though the receiver has taken none since.
The first sample that it then takes makes those too old.

Holding the export to its oldest held sample ended the loss in all ten cases that were tried. It also failed five tests, mostly by repeats, since a stuck
export repeats a sample to get its witness. So it was not kept. `TestAnOrderedReceiverThatBrieflyRefusesEverySampleLosesNoBacklog` was marked to fail.
[A patch](../replaced/export-lead.md) narrowed the loss without repeats, and [a probe](../replaced/an-export-passes-no-held-sample.md) has since ended it.

### A sum of one series (27.1)

We found no cheap, complete fix beyond [those listed](../bugs/answers/a-sum-of-one-series-on-a-tie.md). The bit for "more than one term" is not complete either, since a sum of two terms
has no order, and nor has one term among zeros. And [compensation matched Prometheus](../decisions/sums-on-a-tie.md#options) wherever a float sum is read as it was stored.
So all of limit D is a choice. The definition of exact should say what is true: Prometheus's answer for sums that are moved by up to 1e-9.

## The tests

These were weaker with no need.

| Test | What it no longer caught | Now |
|---|---|---|
| The ruler's three tests that a takeover adds nothing | Two results of one time, shown together. Only a script outside CI checked that. | `TestATakeoverReplacesARecordedTimeWhole`, which fails if a mend withdraws nothing |
| `TestAPageThatWaitedFiresForAsLongAsItWouldHave` | A page that is an interval too short | Restored |
| `TestTheRepeatOfAWriteThatOnlyJustFittedIsAcknowledged` | A write that does not fit, and stores a part | Restored |
| The history checker | A warning of overdue hosts that are too few for an outage | Restored |
| The pairs' tests of purity and of revisions | Any fault of a plain read, since they read only as counters | Asked for: both readers, by seed |

These are weaker, and we accept it.

| Change | Why |
|---|---|
| Alerts' tests wait for the patience, a group may read the store once a minute, and a lost region's sums get 70 s for 30 | The promises changed. The last now demands every point, and excuses no warning. |
| The export's limits on requests rose from 100 and 2,000 to 4,000 and 24,000, and a kept part may be repeated | The old limits could be met only by losing samples. |
| Tests wait after a restore, write a fresh sample, or give erased agents up | Backlogs are now held on purpose. The simulation still checks every sample before it clears a gap. |
| Audits ask raw nodes for drawing | They compare samples exactly, and another test has the refusal. |
| Two pairs must be reported, and not merged. Two stories allow the 11 and 15 gaps of 0.4.1. | See the table above. |
| With grades, the agreeing replicas' rules write staleness markers | Two seeds failed without them. Prometheus writes them, so the promise must name that condition. |
| The rules' oracle ends a removed rule's series before its group runs, and takes each group's schedule from the ruler | At the time of an edit it is thus not quite Prometheus, and it cannot find a wrong schedule. |
| Two tests of queries lost a case | Only a hidden flag ran that code, and both are gone. |
| The ledger's clients have 8 cores, and the history checker's nodes 4 | The ledger's load is lighter, and the checker's nodes are slower. |
| About 185 tests became long | CI on a large machine still runs them, with the former seeds. **A small machine no longer does,** but for the simulation's. |

The scripts in `test/faults/paging` run only on request. The other changes that were read are as strict, stricter, or mechanical.
The launchers and harnesses were only skimmed.
