# Holding backlogs after any loss of records (31.11)

After a snapshot or a lost segment, a second value can replace that of an agent that is down and that no witness knows.
[The patch](hold-backlogs-after-any-loss.patch) treats each such gap as a blind restore: every backlog gets 503 until `clear-gap`.

It is one line, and is not merged. A sample from before the loss was found counts as a backlog, and senders keep their order. So each sender with a queue stops until an admin comes.
Five tests fail with it, among those whose names speak of losses:

- `TestALostEpochIsOneGapThatHoldsNothingUp`, which has planted bugs for this very property
- `TestWritesGoOnAndPanesStopWhileAnAgentMends`
- `TestAnOldDisksRetentionDeletesNothingUntilTheGapIsCleared`
- `TestASecondLossGivesNoSampleToAnotherSeries`
- `TestLosingBothCopiesOfARollUpIsAGap`

The history checker and the ledger were not run with it. To merge it, give those tests an admin who clears the gap, rename `isBlindRestore`, and rewrite limit A and the table of writes that wait.
`TestTheValueOfAnUnknownAgentKeepsItsPlaceAfterASnapshot` shows the bug.
