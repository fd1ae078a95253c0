# A recorded point lacked some of its series

Replaced in 0.5.0 by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model checking a record of requests under faults, as a lead with no script.

**How it showed.** Twice, near a fault of the store, a recorded time had only some of its series.

**Cause,** by reading. A write that failed may have reached some logs, and was never repeated.

**Fix.** The engine keeps failed writes, and repeats them for up to an hour.

**Test.** `TestAResultThatOnlySomeLogsTookIsCompleted`. It was not shown again on real processes.

**Cost.** Up to a hundredth of an engine's memory.

**Left.** The point stays short if the engine dies first, or that memory is full.
