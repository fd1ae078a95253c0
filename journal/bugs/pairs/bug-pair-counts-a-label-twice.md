What was left at intervals of minutes is [fixed](../../decisions/pairs-grade-short-rounds.md#wrong-guesses).

# A pair's changed label counted twice (3.9)

**Found by** a model testing HA pairs. A label changed while the leader restarted between two scrapes, or while its queue was late. Both labels showed for up to an interval.

**Cause.** The leader sent no marker, and the follower's came after the leader's first sample of the new label. No rule could look ahead in a series, because a write [must say whether it changes the past](../../decisions/ha-pairs-touched-the-past.md), and the store judged that by beats alone.

**Fix.** A follower's marker ends the series at the leader's round just before it, if that round lacks the series. The store's `Watch` now also looks at markers, and at samples that are out of order. It reads the other copies from the log's tail, with no I/O. Where the tail cannot tell, as just after a cut, it says that the past may change.

In a healthy pair the follower's marker often overtakes the leader's, which does change a few seconds.

| Option for those seconds | Result |
|---|---|
| Say that the write changes 4 minutes | Not built. Healthy pairs would do so at many changes of label. |
| Leave a label doubled for up to 5 s | Not built. That is every case at an interval of 5 s. |
| Every write of a pair touches 5 s more | Not built. More panes would be evaluated twice. |
| A write with a marker does | **Chosen.** |

The first form needed the leader to have had the series, and took the worlds with a doubled label only from 147 to 132 of 3,000. Most had a series that was all in the late queue. Its round is now found among the leader's beats.
The short cut for a steady leader at first missed a marker just after the span.

**Tests.** `TestAgreeingReplicasCountNoLabelTwice`, which was marked to fail, endings_test.go, `TestTheEdgeOfASeriesRevisesThePastOnlyIfItsWriteSaysSo` and `TestTheHeaderCoversWhatTheEdgeOfASeriesChangesBeforeIt`.
In 10,000 worlds on new seeds, 515 had a doubled label, and 9 still do. The five of those that were looked at have restarts, at intervals of 2 or 3 minutes.

**Cost.** The log's owner looks up each series of a pair's write once more. A write with a marker touches 5 s more, and any other 50 ms.
With this and the fix of histograms, an agent's live pane of 10,000 other series of a pair took 127 to 135 ms, for 96 to 116.
