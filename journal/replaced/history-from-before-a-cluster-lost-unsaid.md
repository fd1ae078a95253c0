**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# History from before a cluster was lost with no warning

**Found by** the independent check of the operator's tools.

**How it showed.** An embedded store was loaded before its cluster existed, by direct writes and a restart, or by blocks. It was later lost and replaced. A count of 121 became an empty answer, with no warning.

**Cause.** A loss lasts only if the catalog knows of direct writes, and it learns of those from a count that the store keeps for one run. Blocks that are there at the first start were never counted.

**Fix.** A store that opens with samples and no marker counts them as a direct write. Both cases of the script then warn.

**Test.** `TestSamplesFromBeforeAnyClusterCountAsADirectWriteAfterARestart` in `internal/role/raw`.

**Cost.** One look-up of metric names at each start.

**What remains.** A cluster that is already running on such a store does not learn of that history.
