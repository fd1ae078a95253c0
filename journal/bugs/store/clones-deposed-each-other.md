# Clones deposed each other, and takeovers were slow (1.18, fixed in part)

**Found by** the authors of 0.4.0, who listed both.

**Clones.** An idle owner beats only when a watcher calls it. A watcher with the owner's own address calls itself, so each lull of 10 s moved the log.
A node that takes a log back from a clone now logs an error, and beats for 90 s after each write or call.
Staying away for good was not built, since the log would be down if the other died. Nor was beating for ever, since a clone that nobody reaches would keep the log.
Tests: `TestTwoNodesWithOneIDAndAddressDoNotKeepDeposingEachOther` and `TestACloneThatNobodyWritesToLosesTheLog`.
The cost is that such a clone keeps a log for 90 s longer.

**One more cause of slow takeovers.** A new owner beat during its replay, but not while it salvaged records afterwards, and watchers' calls waited for that.
If it took over 20 s, the next node deposed it and began again. It now beats until it has prepared the log. Test: `TestANewOwnerIsNotDeposedWhileItPreparesItsLog`.

**Left.** After two recent takeovers the wait is 40 s by design, which would explain the 49 s that was seen. A replay on overloaded nodes is bound by processor time.
The one takeover of 207 s came before [four other causes](takeovers-that-took-minutes.md) were fixed, and was not reproduced.
In the marked `TestATakeoverOfALogThatIsSlowToReplayEndsWithin45Seconds`, with three takeovers in a row, a write waits 55 s.
