For a queue that also holds older series, this has since been fixed by [grades of short rounds](../../decisions/pairs-grade-short-rounds.md).

# A late queue hides a pair's new label (3.6, open)

**Found by** a model testing HA pairs. The leader ended the old label, and had the new one in a late queue. Neither showed for 90 s.

**Cause.** A series that only a follower had waited 90 s, in case the follower was merely ahead.

**A fix that was undone.** A scraped series showed from the follower's second sample, since the leader had made a round between the two. A rising series that a new leader lacked went on in the same way.
To allow for clocks, the leader's first sample took back any of the 20 s before it. In 10,000 worlds, those that hid a label fell from 735 to 268 with a rule's and 1 with a scrape's. Holes fell from 139 to 36.

A model that tested it then gave a follower new `metric_relabel_configs` a minute before its leader. A sum of 5 read 10 for 38 s, for good, with no fault. A rolling restart did the same.
That is worse than the bug, which mostly ends when the queue catches up. `TestALabelThatReachesOneReplicaAMinuteSoonerCountsOnce` now guards against it.

**What to try next.** The new series' copies, the beats and `up` are the same in both cases. Only the old series differs: the leader has ended it, or goes on with it.
So a fix needs the target's other series, [beats that count](bug-late-queue-tears-a-histogram.md), or a second kind of beat for rounds that have a marker. `TestAgreeingReplicasHideNoNewLabel` is marked to fail.

**Recorded series.** A recorded series that stands still waits 6.5 minutes, as does one of a second pair with the same target (3.10).
`TestARecordedSeriesThatTheLeaderLosesLooksLikeOneThatIsGone` gives each the same stored samples as a label that a restarted follower still records, which must not show.
A model that checked this found it valid only for a series that lasts under 5 minutes. A longer one could be shown from its start afterwards, so that stays open.
In those histories the senders keep the scraped series to themselves. Where they send it, a merge that knew the rule could tell.
