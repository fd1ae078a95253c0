# A repair started again whenever a shard moved (5.7)

A model testing overload found it, with repair-restarts-for-ever.py: a pull of 40 s had not ended after 170 s and 7 moves.

**Cause.** A move cancelled every pull of the shard, in case it was caught in the fault. Also, a batch that ran out of time was asked for again whole.

**Fix.** A pull of older panes goes on at a move, and a rival races it. The next move replaces only the rival. Letting the pull go on
alone would have left a stuck one hanging for its 3 minutes. After a batch has run out of time, the next has a quarter of its panes.

**Tests.** pull/moves_test.go, and `TestABatchThatRunsOutOfTimeIsAskedForInSmallerOnes`. The former replaces
`TestAMoveRestartsALargeMergeOnlyIfQueriesNeedIt`, which demanded the restart.

**Cost.** After a move, two aggregators may evaluate the same panes. Not measured. Pulls of live panes still start again.
