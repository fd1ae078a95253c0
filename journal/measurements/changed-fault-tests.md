# A review of the fault tests that changed since 8b12857

**Problem.** Split summaries, new promises, upgrades by one stop and the new design for HA pairs changed about 170 files of tests. A fault test may be replaced only by one as strict.

**Method.** A model that had written none of the changes read each, and ran the old form where in doubt. That missed the worst find, whose lines had not changed.
It came up by chance, when a restored assertion read the same empty list. So each assertion of the simulation and six packages was then made to log that it ran. No other was found dead.

## Weaker, and restored

| Test | What it had lost | Result |
|---|---|---|
| The end of every simulated seed | It asked each query of the engine's plan, which no longer lists them. So it asked nothing. | 670 seeds pass |
| Draining a full cluster | The running queries had to fit again | **A bug.** They were refused, and an automatic plan sent a query to raw that 8b12857 kept. Fixed, below. |
| The oracle of HA pairs | Its ceilings were raised by what later rules cost, in five stories and the mixes | **Open.** A marked test has the old ceilings. |
| A healthy first replica is the answer | Scrapes of 60 s, at which one seed of 200 failed | **Open.** They are back, and that seed is marked. |
| The history checker's pairs | By allowing held values, it would pass a series that shows both replicas | Passes |
| Its outdated graphs | Their generation and `sources_behind` went unchecked | Checked again |
| Upgrades | No test met a node of an earlier release, or one that went back | A new one passes from all three releases |
| Half a write across parts | Two planted bugs were deleted with the code that they edited | Both are caught in the new code |
| A dormant writer | It left the foreign store. One assertion there does hold only by timing, but the others are about answers. | Runs on both |
| A rollout with late writes | Its slow repairs | Passes with them until activation. Later, a repair of 10 s sends a join across 2 hours to raw. |
| Smaller | Three of the sample log's six seeds, a repeated removal, the cascade's aggregator of 16 MiB, and a second of a ruler's wait | Pass |

## The full cluster

Two engines that have taken over a third's copies have no room for two more of each. The next plan is now built with one, and copying makes the second once the old plan has retired.
Keeping one copy until an engine joins, as 8b12857 did, would give up what the engines have room for. Admitting two at once would promise more than all of `--memory`.
If disk is what is short, even one copy may not fit.

## As strict

| Change | Why |
|---|---|
| 400 for 429, the time asked for, rounding only for drawing, and rulers' freshness | The promises changed, and the tests pin the new ones. |
| `source=store` for `source=raw` | It is the path that they read before. |
| Larger ceilings in tests of charges and of decoding, and a larger mounted disk | The same refusal is reached. A disk is shrunk before it is filled. |
| Budgets of disk in place of memory | Panes moved there. |
| Damaged tiles are found when read, and not at the start | They are still never served, and only their own hour is lost. |
| Backups, roll-ups, gaps and the long replay of the log store | The same faults, and as much is asserted of the data. |
| The deleted tests of leases and of dropping replicas' samples | `test/pairs` has the senders' faults, and the history checker the agents'. |

## Weaker, and not restored

- The upgrade test runs 6 clusters at once, where 8b12857 had 7. With 12 on 32 cores, engines refused planned queries while they built their summaries again.
- A change of an HA pair's leader can show one scrape twice, so `TestReplicasCountOnceAtAnyAgent` expects 42 samples for 41.
- After kills on a store of 256 MiB, every sample is read back on one of 2 GiB. The small one refuses or ends some of many whole-day reads at once.
