**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A loss was declared mended though samples were gone for good

**Found by** the independent checks of the record of requests and of the operator's tools, and by reading.

**How it showed.** After a restore, answers had a hole and no warning if the lost writes had gone straight to the store, if their agent came back with an empty disk, if they had aged
past 51 hours, or if the store refused them. Summaries went on counting what the store had lost: 40 for nothing. A warning also lapsed with its debtor's claim, or was dropped as the 33rd.

**Cause.** A receipt said only that an agent had sent what it had, and a debtor that vanished counted as one that had paid.

**Fix.** A loss goes only on proof. Otherwise it becomes a lasting one, which answers warn of until the store's retention ends, and the plan is rebuilt so that summaries agree with raw.

| Case | How it is known |
|---|---|
| The agent's copy may lack its own writes | Its receipt says *short*: it has lost part of its disk since the span began, and had not refilled it before the loss. |
| Samples have aged out, or are refused | The same receipt. |
| Direct writes | The embedded store counts them for the leader. On Cortex any source that is held for direct writes counts. |
| A debtor stays away | After 46 hours, before its claim can expire. |
| It comes back when the oldest of its samples have gone | Their age is taken at the last receipt, and not at the notice. |
| An agent has moved | It signs for its former member, which ends the wait after one look. That member could be a clone's original, so the warning stays until `terrace node remove`. |

The first version went by the claims for direct writes on the embedded store too. Any restore then warned for weeks after one load of history. It also missed a source whose claim the restore itself had ended.

**Three gaps round the warning** were found by the next independent check. Reads resumed up to 0.8 s before the warning began, since the two came from different polls. They now come in one reply,
and the warning is recorded 1.5 s ahead. It ended before panes that were built from the hole had been mended, so an engine now keeps it for answers that are as of before then.
And look-ups, and queries with their own `lookback_delta`, had none.

**Tests.** `TestAReceiptIsShortIfTheAgentMayLackWhatItWrote` in `internal/role/agent`; `TestALossThatAnAgentCannotMendIsWarnedOfForGood` and `TestAMovedAgentsFormerSelfIsNotWaitedFor` in `internal/role/controller`;
`TestAWarningOutlastsItsDebtorsAndTheLimitOnWarnings` and `TestARestoreLastsIfItMayHaveTakenDirectWrites` in its `rules`.

The history checker allowed a warning only for 5 minutes after an agent was destroyed, and so failed a right one after 12. It now allows one for each cause above, and checks its text.

**Cost.** A rebuild, and warnings on answers that may be whole. With a moved agent, reads were refused for 15 s where they had been for 302.

**Left.** See [direct writes](bug-direct-write-lost-unannounced.md), [moved agents](bug-moved-agent-left-a-warning.md) and [more receipts](bug-receipts-of-a-forgetful-agent.md).
