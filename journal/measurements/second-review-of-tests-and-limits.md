# A second review of changed tests, and of arguments that something has no fix

**Done by** a model that wrote none of the code, by the standard of [the first review](review-of-changed-tests-and-limits.md). It covers the changes since cace8646.
The verdicts come from reading, except where a run is named. [Its trials on real processes](trying-the-last-fixes-as-a-user.md) have their own entry.

## The arguments

A claim *stands* if no fact that the system has or could record tells its histories apart, and no answer is right in both. An answer that the contract,
an issue or the project's rules expressly forbid is not right. A claim that falls is fixed, or else it is a *choice*.

Those that fell had one of two flaws. They proved a case with no witness, and claimed it for cases that have one. Or they cited words that allow the safe answer as if those forbade it.

| Claim | Verdict | Why | Since |
|---|---|---|---|
| 23.1, a receiver that is mended between a probe and the next request | Stands | Any export that ever gets past hours that are too old must send that request. To wait for an admin loses the sound samples as they age. | A test mends the receiver at each of 400 requests, and demands that any loss is logged. |
| 23.1, the same for a receiver that refuses probes, anywhere in a try | Choice | The argument covers only one gap between two requests. | |
| 28.2, an incident that still fires when a backlog comes after the patience pages again | Stands | The issue has the time judged "after two minutes", and a host that is wholly cut off leaves no fact. | The second page has the first start. |
| 28.2, that Alertmanager alone merges two late incidents | **Fell** | To send them back to back is what makes it merge them. | The earlier ones share a minute. |
| 28.2, that a `group_interval` of minutes still merges them | Stands | Engines could read that setting. But no order of notices then gives two notifications within the bound on a page. | |
| 28.2, an alert with `for` pages though a late sample then shows a break | Stands | The promises that the issue adopts have `for` run on during a wait. | The manual states it. |
| 2.5, a moved host | **Fell** | The issue expressly allows "a 503 for a doubtful backlog", and accepts that a dead agent holds up its whole log. Queries already wait for the same giving up. | Fixed for restores |
| 2.5, an unknown agent with no witness | **Fell** | The same 503 is right in both, and an admin's word can end it. | Fixed for restores |
| The same two, after a store has gone back by itself | Choice | Neither the issue nor the contract forbids that 503, though nobody may be there to end it. The case is outside 2.5, which is about restores, and outside the fault model. | The manual names it a choice. |
| 2.5, a fast sample | Stands with no witness, and **fell** with one | "Fresh samples of known hosts must pass." But if the replaced store has the lost sample, the write is a known second value. | Fixed with a witness |
| 28.1, an agent whose disk goes back with the store | Stands with no witness, and **fell** with one | The contract ends the refusal "when the samples are back", as they are in the other history. A witness has a later write of that agent. | Fixed with a witness. An agent that was killed during a write must then be given up too. |
| 1.19, an unmounted volume under `terrace up` | Stands | The contract fixes that command for a first start, and a container may have no other disk. | |
| 17.7, a raw node and an agent that are both ahead | **Fell**, unless half of the callers are wrong | Every raw node's machine has an agent and a sender, so this is one wrong clock. The other agents' clocks tell. | The median of the callers decides. |
| 3.5, a gap of up to one and a half intervals | Stands | No subset of the stored samples has one server's count in every window. | |
| 3.5, a longer gap | **Fell** | The argument called the follower's sample a second count. But the merge shows just that sample at an interval of 15 s, and the project counts twice only under half an interval. | Fixed: a missed round has a grade, and the seeded tests allow no longer gap. |
| 14.7, where the replicas overlap | Stands, as "no rule keeps the rate in every history" | Series that pause in turn leave no moment for the change, and the issue forbids a moment for each series. The contract alone would not. | A test tries every choice among the rounds of an overlap. |
| 3.6, each replica has scraped series that the other lacks | Stands, unless a marker has ended one of them | `scrape_samples_post_metric_relabeling` can tell the histories apart. But a sender may drop series after counting them, or not send it. | |
| 3.6, a series that only the follower has, for under 90 s | No limit | A read shows the leader's whole target, which the contract calls exact. | |
| 3.9, the first round of each replica of a daily pair | Stands | One sender with a new name stores the same. | |
| 27.1, comparisons of a sum of one series | Choice | It is within the contract's "1e-9 of the magnitudes summed". No order of terms explains it, and the manual now says so. | |

## Seed 50479 of the rules' test

The check was wrong. A rerun logged the rules' versions: the alert's chain ends in a rule that was removed over an hour before the loss, so it reads no host.
The manual holds only alerts that read the lost hosts, and has all others follow Prometheus.

The replacement, 495bc620, goes by the rules' text, and holds such an alert to Prometheus throughout the loss. It is stricter than the old check, which took the ruler's own feeds on trust.
Its author saw it fail with a ruler that holds every such alert, and with one that holds none.

## Seed 90182

The check is wrong here too. A rerun logged the notices. Prometheus is pending at 85500, breaks at 85520, is pending again at 85560, fires at 85620 and ends at 85640.
The break was in late samples, so Terrace pages at 85567, repeats that at 85619, and resolves at 85647. Alertmanager thus has the alert at its true time, but the check wants a notice after that.
A replacement that is as strict also accepts a last firing notice that outlasts the true time, if its own episode never fired in Prometheus. 4e3ed822 does just that.

## Flaws of slow pairs

Each has an interval of over a minute, so it is outside the manual's promise. The contract has no such condition.

| Flaw | Verdict |
|---|---|
| A late queue is filled in series by series, though the other replica is sound throughout (seeds 18046 and 19110). | **A wrong answer.** The contract excepts only rules at a change of replica. |
| One restart shows two values of a label at once (853). | **A wrong answer.** The senders do not count once. |
| A label is absent or doubled for a round at a change of leader (the rest of 29.3). | **A wrong answer,** by its author's description. No stated rule allows it. |
| A counter that is recorded from a slow scrape falls at a change of leader. | Exact by the contract, and an ordinary bug |

## The changes up to 083ce669

Nothing in CI changed. These were weaker.

| Change | What it no longer caught |
|---|---|
| The marked tests of long gaps and of a daily pair were deleted, as choices. | Both flaws. See 3.5 and 3.9 above. |
| The pairs' tests of purity read each seed with one of two readers. | A fault of counters in half of the seeds. The first review asked for this, and we accept it. |
| Two long stories allow 11 and 15 gaps, for none and 2. | The first review accepted it. The test of gaps had been marked to fail, and now runs. |

The other changes are stricter or mechanical. Worlds without grades keep their former checks.

**Five older scripts that ask for drawing.** Their copies had not been kept, so we made them again: each adds `draw=true` to one query of a raw node after a restore.
All five hold on 083ce669, and all five fail on 3b452cf, which had their bugs. So they are as strict. They do not check that other requests are refused meanwhile, and never did.

## Later changes

| Change | Verdict |
|---|---|
| `ALERTS` is mended, and the rules' test compared only that. | **Weaker.** Mends hid an alert that an engine ended late, which nothing else checks. 2c589e6e compares `ALERTS_FOR_STATE` too, and its author saw the earlier faults fail again. |
| The check that each incident has a page of its own exempts alerts with `for`. | **Weaker,** and narrowed in b1b0cd55 to an alert that paged early, as above. Its deadline also moves if the next fault begins inside it. The bound on the first page is unchanged. |
| `ALERTS` has twice the time to be mended. | Accepted. The manual now states the delay. |
| A mend is slowed where it was refused, and the test moved to an engine that holds the late summary. | **Weaker.** On any other engine the mend no longer gave way at all. Fixed in 2ea95a49, with the former assertion. |
| `TestLagReturnsToNormalUnderSteadyQueries` had its costs and its limit changed before it landed. | Accepted: the limit is now the promised one. It passes without the mechanism, so it is no evidence for that. |
| The export's receivers count a probe as a taken sample, and a new test excuses the loss to one unlucky request. | Accepted |
| A raw node that is ahead of all its callers answers 503, where it stored the sample. That test then got two callers for one. | Accepted. It still forbids the 400. |
| The test of a dead agent's own hosts restores with the old store readable. | Accepted. The other case has a stricter test. |
| The tests of ties give their histograms a second term. | Accepted. The former data has cases of its own. |
| The random model of the log learns grades from the store. | Accepted. It cannot find a wrong grade, which other tests do. |
| The console's test expects "readiness unknown", and a test of renewals matches more words. | Accepted |
| The simulation clears gaps whenever the store asks for an admin. | **Weaker.** It excused a false request. It now demands a fault that explains each, and that found one more bug. |
| The history checker gives up an agent that it killed just before a loss, if the store names it. | Accepted. Every sample is still checked. |
| Tests of restores read the old store, write a fresh sample, or clear the gaps before a backlog goes on. | Accepted. The promise changed. The test of a restore under load now clears with `--no-wait`, so it no longer sees the agents end the gap, though it sees every sample back. |
| The pairs' tests forbid long gaps again, and two tests of limits are replaced by narrower ones. | Stricter |
| The tests of an agent that is fetching expect a new code, and the race's table has more cases. | As strict |
| The new suite on outages allows a page the manual's time and one interval, and panels 5 minutes to be fresh. | Accepted. It finds a collapse, and does not check the target of a minute. |
| The conformance test shifts `time() - born`, on whose variance Prometheus differed from itself. | Accepted. The tolerance is unchanged, and `stdvar(born)` keeps the hard case. |
| `FuzzHoldings` calls the decoder directly, a test expects a longer message, and the open bugs' test skips when there is no script. | Mechanical |

Nobody had seen `TestAfterABlindRestoreBacklogsWaitForAnAdminsWord` fail. With the hold taken out, it does.

Two more were reviewed before they landed. The test of a large source's census passes what the stand-in now does, and is as strict.
The test of one step's timeout (5.13) went from wall time to processor time, which was **weaker**: it allowed twice the work after the deadline on busy cores, and any wait.
We asked for processor time from the deadline on, and a loose limit on wall time.
