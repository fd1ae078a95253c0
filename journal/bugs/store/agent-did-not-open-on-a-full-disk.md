# An agent that restarted on a full disk resent nothing (10.9)

**Found by** a model testing the operator's tools. After a restore, the store had 20,000 of 600,000 samples.

**Cause.** Replaying the write-ahead log filled the head, and its flush failed. So the agent never opened.

**Fix.** Until the first checkpoint is tried, a head that finds the disk full stays in memory, up to a quarter of `--max-memory`.

A log whose samples took more than that [still needed free disk](a-busy-agent-did-not-open-on-a-full-disk.md).

**Test.** `TestALogCanBeReplayedOnAFullDisk`, which fails without the fix.
