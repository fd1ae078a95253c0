# Two seeds of the model of an HA pair failed

**Found by** running `TestATargetLooksAsOnOneOfTheServers` with `-seeds 36`: 2 of 960 runs. The first is fixed, and **the second is not**.

## "scrapes fail now and then", seed 36

**How it showed.** Both servers failed a scrape, 2 s apart. A histogram ended at the first, and a counter of that target at the second.

**Cause.** The other replica's marker is dropped if the series goes on. For the counter, the sample that went on was that replica's own next one, and the leader's marker was still in its queue.

**Fix.** Such a marker is postponed, and judged again once the leader's scrape is due.

**Rejected.** Dropping the marker whenever the leader's follows. The model passes, but by reading, a target that is removed would end in two parts if a wait for the leader ran out in between.

**Test.** `TestATargetThatBothServersFailToScrapeEndsAtOnce` in `internal/role/agent/replicas`.

## "the agent is upgraded", seed 39

**How it shows.** The lead goes to the other replica at the upgrade, and one of its scrapes is stored in part.

**Cause.** With no record of the leaders, a replica waits for the one whose scrapes go on from the stored ones. Each server has one queue and small batches, so each waits for a request that is behind the other's wait.
That runs out, and nothing is then dropped for the stored samples. A part of the scrape had been [dropped before the restart](bug-scrape-torn-across-a-restart.md).

**Rejected.** A longer wait, which is still a cycle. And taking samples that are out of phase for another replica's, since a lone sender that has restarted would then lose one.

**Test.** `TestTheModelHoldsInItsRareSeeds` is marked as expected to fail.

## More seeds

A later run of all the package's seeded tests with `-seeds 60` failed in seven cases: the one above, one of [the stalls](bug-replicas-wait-for-each-other.md), and these. **None of these has been traced or fixed.**

| Story and seed | How it shows | Test, marked as expected to fail |
|---|---|---|
| "five servers", 61, 63 and 69. Seed 3 did so once, in another run. | A scrape of another replica is stored beside the leader's, with no fault. | `TestFiveServersStoreNoExtraScrape` |
| "another agent takes over", 69 | The parts of a histogram end at different times. | `TestATakeoverEndsNoPartOfAHistogram` |
| "it is killed as a server hangs", 48, in about one run of twelve | A scrape is stored in part. It fits a part that was [dropped before the restart](bug-scrape-torn-across-a-restart.md). | `TestAPartThatWasDroppedOutlastsARestart` has that case. |

The four seeds of the first two rows fail at 92c79e7 too, every time. The last did not, in 32 runs.
