# An agent's copy lacked samples that an earlier attempt had stored

**Found by** the independent check of the write path. At the store's limit on series, an attempt that the network had delayed stored series that a later one was refused. Summaries said 7,464, and raw 9,952.

**Cause.** The agent took the last answer for the store's state.

**Fix.** The agent's side: each attempt names its position, so that the embedded store can refuse it after a later marker. And once a batch that was in doubt has its fresh marker, the times of its refused samples are refilled.
A resend no longer waits at the first series that has no room. It passes over those, and tries them again at each look.

**Tests.** `TestSamplesThatAnEarlierAttemptStoredAreCopiedThoughRefused` and `TestAResendPassesOverSeriesThatTheStoreHasNoRoomFor` in `internal/role/agent`.

**Left.** Cortex cannot be fenced, so a push that has timed out may still land after the refill.
