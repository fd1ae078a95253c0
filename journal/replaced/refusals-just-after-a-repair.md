**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Reads were refused just after a repair, with no fault that allows it

**Found by** the history checker, with seed 4127 at 47c6cc3, once each. No answer was wrong. The causes are from the logs and from reading.

| How it showed | Likely cause | State |
|---|---|---|
| 28 refusals around `kill agent`, in a cluster whose store had been restored | The agent replayed its log, missed markers that the mended loss had taken, and reported them. The independent check of those fixes showed the same with a script. | Fixed in c197482. That script holds; the checker's run was not repeated. |
| 12 refusals in `kill a replica of a ring with blocks` | The flush before it made all three replicas refuse writes for a moment. Each then counted as having missed some, and one was killed before the others were filled. Seed 60173 showed it twice more. | Fixed: see below. |
| 1 refusal in `replace a controller`, 6 s after a restore's loss had ended | With no leader, the engine went by a pulse that still called the loss open. | Fixed: a pulse that is no newer than the leader's last reply to that reader opens no loss, since the reply has named them all, and the start that was checked. The first try lacked that start, which such a pulse does not keep, and passed only against a model of the store that did. |

**Fix.** A kill takes nothing from Cortex, which hands each write to the kernel before it acknowledges it. But the leader could not tell a kill from a power cut.
`terrace cortex` now notes the machine's boot and the folder's origin at each start. If both are the same at the next, and the logs are whole and unchanged since their newest sample,
it announces that the replica is intact. Its restart then needs no cover, whatever the others have missed. Agents still send again, and reads are still refused if two replicas were down at once.
The first version also refused them after two kills within 2 minutes, and the checker failed on that.

Ignoring the writes that a flush refuses would be wrong: each of them is on two replicas only, and a power cut of one would show.

**Tests.** `restart_test.go` in `internal/role/controller/rules`, and `TestOnlyAReplicaThatWasMerelyStoppedIsIntact`. `TestAReaderThatHasHeardOfARepairNeedsNoPulseThatSaysSo` in `internal/role/controller` is for the last row.
