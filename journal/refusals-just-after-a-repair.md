# Reads were refused just after a repair, with no fault that allows it

**Found by** the history checker, with seed 4127 at 47c6cc3, once each. No answer was wrong. The causes are from the logs and from reading.

| How it showed | Likely cause | State |
|---|---|---|
| 28 refusals around `kill agent`, in a cluster whose store had been restored | The agent replayed its log, missed markers that the mended loss had taken, and reported them. The independent check of those fixes showed the same with a script. | Fixed in c197482. That script holds; the checker's run was not repeated. |
| 12 refusals in `kill a replica of a ring with blocks` | The flush before it made all three replicas refuse writes for a moment. Each then counted as having missed some, and one was killed before the others were filled. | **Open, no fix tried.** |
| 1 refusal in `replace a controller`, 6 s after a restore's loss had ended | With no leader, the engine went by a pulse that still called the loss open. | Fixed: a pulse that is no newer than the leader's last reply to that reader opens no loss, since the reply has named them all. |

**Test.** `TestAReaderThatHasHeardOfARepairNeedsNoPulseThatSaysSo` in `internal/role/controller` is for the last. Only the checker shows the second, and by chance.
