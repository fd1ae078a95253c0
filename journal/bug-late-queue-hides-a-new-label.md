# A late queue hid a pair's new label (3.6)

**Found by** a model testing HA pairs. The leader ended the old label, and had the new one in a late queue. Neither showed for 90 s.

**Cause.** A series that only a follower had waited 90 s, in case the follower was merely ahead.

**Fix.** A scraped series shows from the follower's second sample, since the leader has made a round between the two. A rising series that a new leader lacks goes on in the same way.
A follower whose clock is behind also has two samples first. So the leader's first sample takes back any of the 20 s before it, which is the largest skew that the oracle plays. The store [watches for that](bug-pair-counts-a-label-twice.md).

**Tests.** `TestALateQueueHidesNoNewLabelOfAScrape`, `TestAScrapedSeriesThatOnlyAFollowerHasShowsFromItsSecondSample` and `TestANewLabelOfAFollowerWhoseClockIsBehindWaitsForTheLeader`.
In 10,000 worlds on new seeds, 735 hid a label. Now 268 hide a rule's, and 1 a scrape's. Holes fell from 139 to 36.

**What is left.** A recorded series that stands still waits 6.5 minutes, as does one of a second pair with the same target (3.10).
`TestARecordedSeriesThatTheLeaderLosesLooksLikeOneThatIsGone` gives each the same stored samples as a label that a restarted follower still records, which must not show.
In those histories the senders keep the scraped series to themselves. Where they send it, a merge that knew the rule could tell.
