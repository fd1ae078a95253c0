**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# An agent's copy lacked samples that an earlier attempt had stored

**Found by** the independent check of the write path. At the store's limit on series, an attempt that the network had delayed stored series that a later one was refused. Summaries said 7,464, and raw 9,952.

**Cause.** The agent took the last answer for the store's state.

**Fix.** The agent's side: each attempt names its position, so that the embedded store can refuse it after a later marker. And once a batch that was in doubt has its fresh marker, the times of its refused samples are refilled.
A resend no longer waits at the first series that has no room. It passes over those, and tries them again at each look.

**Tests.** `TestSamplesThatAnEarlierAttemptStoredAreCopiedThoughRefused` and `TestAResendPassesOverSeriesThatTheStoreHasNoRoomFor` in `internal/role/agent`.

**On Cortex,** which cannot be fenced, such a push could still land after the refill, and summaries then lacked it for good. The agent now remembers the refused times
of a batch that was in doubt, on its disk too. For 20 minutes it gives them up, refills and marks them every 30 s (`agent/stragglers.go`). Linux gives up a connection's unsent data sooner.
The test is `TestAPushThatLandsAfterItsRefusalReachesTheAgentsCopy`. The cost is 40 refills and markers after a timeout or a restart at the limit, and the panes of those times are built again as often.

**Left.** For up to 30 s after it lands, raw has a sample that was never acknowledged and summaries do not. A proxy that holds a push for over 20 minutes leaves it to the audit.
