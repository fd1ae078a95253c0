# Punctual hosts counted as behind (21.19)

**How it showed.** CI failed once, in the upgrade from 3e0808c with nodes that go back. Seven answers had `sources_behind` 3, where 2 was right. Their data was right.
The two that were printed came from one round, soon after an agent, an aggregator and an engine had restarted. CI kept no logs of the nodes.

**What was tried.** None of this made it fail again:

- Nine more runs of that test, at a load of 70 to 90 on 32 cores.
- Three clusters that restarted the same nodes 14 times each, with hosts moving and joining.
- Eight runs with the fleet's gaps and pod lives shifted to those of the failing minute. They explain the 2: one host is always late, and another had missed its scrapes for 92 s.
  Three of these runs had a round every 170 ms.

Most had a stricter check, since the usual one allows for hosts that have not joined yet. Aggregators logged each source that they counted, and in the last eight runs none was counted wrongly.

**Three causes were then found.** Nothing proves which one CI met.

1. *The likeliest,* found by a model testing the fix of the second. An agent forgot an ended series at each flush and restart. An earlier sample that came later revived it, overdue for five minutes.
   A host that moves has its earlier samples fetched by its new agent, which showed it in 4 of 4 runs. CI's test moves hosts, two hosts had just ended a pod, and both printed answers read pods' series.
   An ended series is now kept as long as a silent one, at 48 bytes, unless the agent is short of room. The first try missed restarts, and its script was too short to show that.
   The second had no limit, and at 200,000 ended series a minute an agent took 164 MiB for 44. So at most 20,000 are kept (`TestOnlySoManyEndedSeriesAreRemembered`), which gave 64 MiB in one run. Past that the count can still be too high.
2. Since [rounds stopped waiting for slow calls](../overload/one-dead-agent-stops-rounds.md), a call for a source's progress can end after its round. The next round made no call for that source,
   and took the old reply for a new one. A census now first takes in the calls that have ended. If a source has written since its reply's round, its headers count for it.
3. Those headers kept a source overdue if it had been so when the last census ran, as it is while a scrape is on its way. They now go by the time up to which that census counted.
   The same tester found this, with 3 of 5, and 4 of 10, punctual hosts behind.

**Tests,** each seen to fail without its fix: `TestAnEarlierSampleDoesNotReviveASeriesThatHasEnded`, `TestASeriesStaysEndedAcrossARestart`, `TestALateReplyDoesNotMakeAPunctualSourceBehind` and `TestAScrapeThatWasInFlightAtTheLastCountIsNotBehind`.

**Left, under 3.13.** A host that was behind stays so until a call confirms that it has caught up. Headers could end that sooner, but they do not show one late queue among several,
and a count that is too low is the worse error. The check in CI was not eased for this.
