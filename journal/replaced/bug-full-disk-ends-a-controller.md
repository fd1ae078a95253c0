**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# A controller with a full disk ended, and stayed down

**Found by** the independent check of the operator's tools.

**How it showed.** It panicked with `failed to commit tx`, and again at each start. One that had no supervisor stayed down after there was room. The catalog was intact.

**Cause.** etcd takes any failed write for fatal, in a goroutine of its own and with its locks held. It can then be neither used nor stopped, and its files stay locked until the process ends.

**Fix.** etcd logs that before it panics. If the cause is the disk, the controller says so and executes itself again in the same process, at most every 3 s. Stopping etcd ahead of time, when room runs low, would miss a disk that fills at once.

The first fix went by the error's text at a start too. On a real full disk a write was torn, and etcd's repair failed with no cause, so the controller ended after all. Any failed start from sound files now counts.

**Tests.** `TestControllersOutlastAFullDiskWithoutASupervisor` and `TestARepairOfTheLogThatCannotBeWrittenIsTheDisksFailure`.
