**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Three readers passed a hole off as whole

**Found by** the independent checks of the operator's tools and of the core, and by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During a repair, summaries said 1 for 40 under a fresh `as_of`. | An agent that had restarted read its own markers from the hole, and answered that nothing had changed. | That read passes the guard. | `TestChangesAreNotReadFromAHole` |
| An engine that was cut off from the controllers said 1 for 101, with no warning. | A pulse was clear once a loss had become a warning. | Such a reader takes the leader's list from the store, and no pulse is clear before that has the loss. | `TestAReaderThatIsCutOffWarnsOfWhatTheStoreLists` |
| The embedded store's Remote Read served a lasting hole. | That protocol has no warnings. | It is refused, unless the URL has `?despite_loss=true`. | `TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood` |

Look-ups were suspected too. The same test finds the warning in those of an engine and of the store.

**Cost.** One more read of markers every 3 s while a reader has no controller.
