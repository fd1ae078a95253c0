**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# After a restore of store and catalog, agents confirmed what they could not know

**Found by** the independent check of the operator's tools.

When both go back together, no pulse is missing. The leader only asks each agent whether its newest marker is there, and took any "yes" as proof.

| How it showed, each with no warning | Cause | Fix, and the same script after it |
|---|---|---|
| The agent started on an empty disk. 10 samples became none. | It had no marker to miss, and the catalog had lost what it had seen written. | The catalog records such an enrolment, and the loss lasts. Answers warn. |
| The agent ran 3e0808c. 131 became 10. | That release does not say that a marker is missing. | Its "yes" opens a real loss, which lasts as any does under an old agent. Answers warn. |
| It ran 786a945, wrote on, and was upgraded afterwards. 10 became none. | Its newest marker was behind the hole. | Its "yes" opens a real loss, and it sends all that it has. All 10 are back. |
| It had been upgraded just before, and had not written since. | It expected the marker of its old note only if that was already gone. | It always expects it. All 10 are back, though answers warn, as the restored catalog takes it for an old agent. |
| Only the store was restored, and the agent was upgraded a second later. 121 late samples became none. | It trusted its markers to say what arrived when, since there was no notice yet. | It asks the leader too, as on Cortex. All 121 are back. |

**A failed attempt.** The independent check moved a store's folder beside a dead agent, and reads and writes were refused for 5 minutes. So the first two were made to warn without opening a real loss.
The next check then emptied an old agent and upgraded it: the warning went, and 131 samples were an empty answer. That change was undone, and the refusals stay.

**Tests.** `TestAfterBothAreRestoredAReceiptCountsOnlyIfItsAgentHadAMarkerToMiss` in `internal/role/controller`. `TestAnAgentThatHasNotWrittenSinceItsUpgradeMissesItsLastMarker` and `TestAnAgentThatIsUpgradedBeforeALossIsAnnouncedSendsLateSamplesAgain` in `internal/role/agent`.

**Cost.** A store that is copied while no controller runs looks like such a restore. If an agent is emptied then, or runs an earlier release, answers warn for good though nothing was lost. A member's record has two more optional fields.

**What remains.** If the agent starts empty before the restore, the catalog loses that enrolment too. Unless an aggregator or engine has run on, its writes are missing with no warning (`test/known/nodes/agent-emptied-before-a-restore.py`, expected to fail).
No fix has been tried. The agent could say in each enrolment when its disk began.
