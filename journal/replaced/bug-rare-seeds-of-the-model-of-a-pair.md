**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# Rare seeds of the model of an HA pair failed

**Found by** running `TestATargetLooksAsOnOneOfTheServers` with `-seeds 36`: 2 of 960 runs, and later with more seeds. Those with a **Fix** are fixed, and **the rest are not**.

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

## "five servers", seeds 3 and 63

**How it showed.** Another replica's scrape was stored beside the leader's, with no fault. Seed 3, which CI runs, failed in 2 of 36 runs on a busy machine.
A seed fixes the scrapes, but not the order of requests that wake at one moment, nor that of the maps from which postponed samples are taken.

**Cause.** A series that the leader had ended came back, and the leader's queue for it was late. Each other replica's first sample was stored, and its second dropped.
Its third had to be stored, and followed a third replica's. That passed for the start of a gap in the leader's samples, which takes the whole scrape.

**Fix.** Such a sample takes only its histogram, as it does after one of its own replica's. Nothing changes for two replicas. Seed 3 then passed 373 of 373 runs.

**Test.** `TestASeriesThatComesBackOnTwoOtherReplicasTakesNoScrape`.

## "five servers", seeds 61 and 69

**How it shows.** As above, from the first scrapes on.

**Cause.** One series, or all of a target's, are judged with an interval of 1.4 s for 15 s, or 1.1 s for 5 s, so the leader's samples do not stand for the others'.
In seed 61 that is a gap between the first scrapes of two replicas. By reading, `track.learn` takes two such gaps that are alike for the interval. No fix was tried.

**Test.** `TestFiveServersStoreNoExtraScrape` is marked as expected to fail.

## More seeds

A later run of all the package's seeded tests with `-seeds 60` failed in seven cases: four of those above, one of [the stalls](bug-replicas-wait-for-each-other.md), and these. **Neither has been traced or fixed.**

| Story and seed | How it shows | Test, marked as expected to fail |
|---|---|---|
| "another agent takes over", 69 | The parts of a histogram end at different times. | `TestATakeoverEndsNoPartOfAHistogram` |
| "it is killed as a server hangs", 48, in about one run of twelve | A scrape is stored in part. It fits a part that was [dropped before the restart](bug-scrape-torn-across-a-restart.md). | `TestAPartThatWasDroppedOutlastsARestart` has that case. |

The first fails at 92c79e7 too, every time, as do the seeds 61, 63 and 69 of "five servers". The second did not, in 32 runs.
