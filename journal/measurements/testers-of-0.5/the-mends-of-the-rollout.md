# The mends of the last testers' finds

A tester read the changes from 1be75cc4 to 75865ffb, and ran them as separate processes for about 17 minutes.
The machine was busy, so all times are rough. Each case ran once unless a count is given.
No run lost a sample, gave a wrong value or passed a ceiling. Two finds lose pages. One is a slow rollout. One test is weaker.

## Finds

### 1. The second of two incidents never pages (R14, the rest of 32.31)

A host is 75 s late. Its backlog shows that one incident ended, and that a second one came and went.
No engine reaches Alertmanager for up to a minute, while the first one's resolve is due. Alertmanager never gets that resolve, and takes the second incident for the first.

| Case | Pages of 2 | With no outage | 0.5.0 |
|---|---|---|---|
| The first incident paged on time. One engine, and no other fault. | 1, in 2 runs of 2 | 2 | 1 |
| Both are late, and the group's engine dies in the outage. | 1, in 2 runs of 2 | 2 | 1 |
| Both are late, and no engine dies. This is the mended case. | 2 | | |

**Cause,** by reading `beginAgainIfOwed` in `ruler/replay.go`. It waits for a resolve only if that incident was itself late, though it is the next one that is owed.
It also waits only if this engine has a receipt of the firing alert. An engine that took the group over has none, and that counts as a resolve that was taken.

**Script.** `two-late-incidents.py punctual` and `kill`, 4 minutes.

### 2. Padded probes can move all groups to the engine that lost the pager (R3, the rest of 32.30)

This is narrow. One engine is behind a proxy that refuses bodies of over 4 KiB. Its pages are smaller, and pass. The other engine loses the pager's Alertmanager. Eight critical alerts begin.

| Case | Not paged after 60 s |
|---|---|
| Three sets of Alertmanagers | 8 of 8, in 2 runs of 2 |
| The same on 0.5.0 | 5 of 8 |
| Two sets | 5 of 8 |
| Three sets, and the proxy has no limit | 0 |

**Cause,** by reading `deliversBetterThan`. A padded way counts as much as a plain one. With two sets the engines tie. With three, the one that can page has three ways against four, and leaves all its groups.
So 0.5.0 has the loss, and the mend makes it worse. Comparing plain ways first should mend both cases.

**Script.** `padded-ways-outvote-the-pager.py 3`, 90 s.

### 3. A rollout is slow under a cut between aggregators (speed only; no promise gives a time)

One of four aggregators is cut from the other three. The engine reaches all.

| Case | Now | 0.5.0 | 1be75cc4 |
|---|---|---|---|
| No cut | 5 s | | |
| One is cut off | 69 and 73 s | 27 and 13 s | 59 s |
| The same with 14 queries, two engines and 40 MiB | 68% after 160 s | about 90 s | |
| All are cut from each other | 59 s | 35 s | 64% after 240 s, on crowded cores |

It is new since 0.5.0, and older than these mends. It is the twin of 30.22, which was mended for repairs alone.
The decision says that only the first slices wait, for 10 to 30 s. The likely cause is that each aggregator has its own patience for each callee, and forgets it after 30 s. That was not confirmed.

**Script.** `rollout-under-a-cut.py cut one`, 90 s.

## The changed tests

**`TestPagesAreBorrowedFirstAndNeverCostAMergeItsCap` is weaker in one point.** Its lenders always say yes.
A merger that ignores a refusal, and takes the pages anyway, passes it. It also passes all short tests of `summary` and `pull`, probably because the room has it repay after each block.
That fault is much like 34.12. The old test failed when its own bound on pages was removed.
Add a lender that refuses above some size, and require that `Spare()` stays within it.

Otherwise it is stricter. Its cap has no slack, where it had a third. It failed when rows were half charged, and when paged buckets counted twice.
It does not notice if paged buckets stay in the spare and never reach the meter. They are still charged then.

**`TestPagesGiveTheBitsOfLists` is as strict.** It has the same seeds, comparison and floor. Half of the seeds now also meet a lender's limit or a repayment. It failed when a repayment lost buckets.

**The others are as strict,** by reading. `TestAnOldPositionOpensNoGapAfterALaterOneIsCleared` only moved its scene into a function. `startRouted`, the errand of the ruler's fake and the benchmark follow new signatures.
The simulation's fake Alertmanager now says "not taken" where it said "taken". It never reports a failure, so it is never asked.

## What held

| Id | What was tried | Result |
|---|---|---|
| 30.22 | Three repairs of 20 hours under a cut. Two more with histograms and 20 MiB. | 10 to 15 s, and 10 to 25 s. No poll was refused. |
| 30.23 | Two owners' plans at once with 32 MiB, then two long repairs. Also 14 queries with 40 MiB. | As fast as 0.5.0. The answers equal the store's within their bounds. |
| 30.23 | Rollouts with little memory, pauses, late writes and cuts. | No wrong point, crash or passed ceiling. Some outlasted the wait: see find 3. |
| 30.24 | The finder's script. | The newest pane was at most 20 s old. |
| 34.12 | 1, 6 and 12 histogram queries at once. | 87 and 103 MiB of 128, and 265 of 320. The runs with 12, and one with 6, ended before the rollout did. |
| 31.27 | Two and three raw nodes on a bucket, paused and killed in turn, 16 times. | All acknowledged samples were there. A pause cost 13 s, or 24 s after a recent takeover. With two nodes 0.5.0 took as long. |
| 31.25 | The finder's script, 3 times. | Twice 503, as on 0.5.0. Once, 7 answers showed a part of the resend with no warning. A second gap had been cleared in that run, which is the exception that the entry states. |
| 32.26 | A slow engine's clock is set right. | `TerraceRawStoreDown` resolved 6 s after the store's return. |
| 32.30 | A flaky pager. A limit of 8 KiB on all engines. | All paged. |
| 32.31 | A routed twin. Two late incidents. A minute in which only empty posts pass. | All paged. |

## Leads

- 34.13 was only read.
- With 12 histogram queries an aggregator reached 265 MiB of 320 before its rollout was half done. The rest was not watched.
- A swath that waits to have the room to itself holds up all later ones. One slow agent may then stall every plan's rollout on that aggregator.
- How far a slow engine's clock was behind is not shared with other engines. One that takes over its built-in alerts may send no resolve.
- An errand waits for its padded post. If only padded posts hang, probes and vouchers may fall behind.
- Two alerts that relabelling makes alike share one receipt.
- The exception of 31.25 shows in about one run of three of its script. It is in the entry, but its row in the ledger does not name it.
