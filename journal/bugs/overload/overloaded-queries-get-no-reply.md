# Overloaded queries got no reply in 30 s (5.3)

A model testing overload found it, with raw-queries-hang-unrefused.py: 58 and 73 of 892 queries had neither an answer nor a refusal.

**Cause.** A raw node predicted a query's wait from earlier queries only. Later and cheaper ones go first, and the time already
waited was never counted. An engine's queues refused only by the timeout of 2 minutes.

**Fix.** A raw node adds up the time for which a query has had no core, and refuses it at 10 s plus the time that it has run. An engine does the same in its
queues, and ends a planned or drawn request within 25 s. A graph stops 2.5 s sooner, to leave time for old summaries.
A request's own `timeout` lifts the engine's two limits.

**What failed.**

- A limit of 10 s in every queue, whatever the timeout, broke the scheduler's tests. The limit now belongs to the work.
- Adding the time waited to the prediction refused a query after 9.9 s. A new query's prediction now has an eighth of slack instead.
- A flat 10 s threw away work: as few as 53 of 180 queries were answered in a test, against 63 to 65 before. With the time run added, 60 to 64 are.
- Cutting the wait for late panes from 24 s to 22 s kept panels on raw for good if their panes were 32 to 35 s late. It stays at 24 s.

**Tests.** query/deadline_test.go, and `TestAQueryIsRefusedOnceItHasWaitedTenSecondsForACore`. Two older tests expected waits of
20 to 60 s. The storm in `TestAStormOfHeavyQueriesHoldsUpNoCheapOneAndNoOtherClient` now gives a timeout, and the long queries of
`TestAShortQueryPassesOnesThatNeverYield` take 5 s in place of 20.

**Cost.** In one run of the script, 332 of 892 queries were refused. A drawn query that needs over 22 s must give a `timeout`.
A request that waits 24 s in vain for a late pane has only half a second left for raw, and may be refused.
