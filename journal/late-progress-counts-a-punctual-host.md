# A late reply made a punctual host count as behind (21.19)

**How it showed.** CI failed once, in the upgrade from 3e0808c with nodes that go back. Seven answers had `sources_behind` 3, where 2 was right. Their data was right.
The two that were printed came from one round, soon after an agent, an aggregator and an engine had restarted. CI kept no logs of the nodes.

**What was tried.** None of this made it fail again:

- Nine more runs of that test, at a load of 70 to 90 on 32 cores.
- Three clusters that restarted the same nodes 14 times each, with hosts moving and joining.
- Eight runs with the fleet's gaps and pod lives shifted to those of the failing minute. They explain the 2: one host is always late, and another had missed its scrapes for 92 s.
  Three of these runs had a round every 170 ms.

Most had a stricter check, since the usual one allows for hosts that have not joined yet. Aggregators logged each source that they counted, and in the last eight runs none was counted wrongly.

**A cause, by reading.** Since [rounds stopped waiting for slow calls](one-dead-agent-stops-rounds.md), a call for a source's progress can end after its round.
The next round made no call for that source, because it seemed to have one open. It then took the old reply for a new one, and the source was one interval overdue.
**Nothing shows that this is what CI met.** It fits: the error lasts one round, and affects one engine.

**Fix.** A census first takes in the calls that have ended, and then makes its own. A reply from an earlier round does not count a source that has written since. Its headers do.

**Test.** `TestALateReplyDoesNotMakeAPunctualSourceBehind` failed without the fix, at each of four delays.

**Left, under 3.13.** A host that was behind stays so until a call confirms that it has caught up. Headers could end that sooner, but they do not show one late queue among several,
and a count that is too low is the worse error. The check in CI was not eased for this.
