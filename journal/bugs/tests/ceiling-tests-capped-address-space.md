# The ceiling tests killed nodes that were under their ceilings

**Found by** CI, on a fresh clone, and explained by the independent stress check.

**How it showed.** `TestLargeWritesAndPlansCannotPassACeiling` lost an agent at 116 to 128 MiB resident, under a ceiling of 160, in 2 of 15 runs with three copies on 2 cores.
Two other ceiling tests met a dead node now and then. Nobody could say why, since a failed test printed the end of each log, and that of a Go crash is only stacks.

**Cause.** The test was wrong. The promise is about anonymous resident memory, and `RLIMIT_DATA` counts mapped memory. Go keeps the heap that it has returned mapped, which was 17 to 49 MiB more.

**Fix.** The tests read `VmHWM`, the kernel's peak of resident memory, and take off the mapped files. The kernel updates that peak before it frees any page, so no short peak is missed.
The ceilings and the loads are as before. A failed test now prints the first crash in each log.

Considered: a larger limit is a weaker test. Sampling `RssAnon` misses peaks. A cgroup needs root, and counts page cache and sockets, which the promise leaves out.

**Test.** `TestAPeakBetweenTwoReadingsIsSeen` touches and returns 128 MiB between two readings. With three copies on 2 cores of a busy machine, all five ceiling tests passed 6 times each.
The other two failures did not come back, so that they had the same cause is likely and not shown.

An independent check of the change saw peaks of 2, 8 and 64 MiB to within 0.5 MiB, and found it as strict. It named one gap: a file that is unmapped and mapped again within
the 20 ms between two readings hides a peak of its size.

**Cost.** A node that runs away is no longer killed, only reported.
