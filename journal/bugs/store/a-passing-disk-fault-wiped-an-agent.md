# A passing fault of its disk cost an agent its samples (10.6, 10.7)

**Found by** a model testing the operator's tools, with `strace` failing one system call. An earlier tester had seen three of four agents delete their samples under such faults.

**How it showed.** One failed `fsync` of a new file made an agent delete 40 hours of sound files, and a later restore got 2 of 2,402 samples. One failed `open` of a file of the write-ahead log dropped that file: 1 of 242.

**Cause.** One flag meant both "the store in memory cannot be used" and "its files are damaged", so every failure ended in a wipe, even a failed reload. And the replay ignored errors of reading.

**Fix.** Those are two states. After a failed sync the agent loads its last checkpoint and replays the log, as a restart would. An error of reading fails the start, which is tried again. Only an `EIO` that repeats counts as damage.

**Test.** `TestAPassingFaultOfTheDiskCostsAnAgentNoSample`. The two scripts demanded exactly one failed call, but `strace` fails the first of each thread, and the agent now tries again. They were run with "at least one".
