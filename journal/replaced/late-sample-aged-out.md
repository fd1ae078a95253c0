**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A late sample left its agent's disk before the store lost it

**Found by** the work on losses of the raw store.

**How it showed.** 595 samples came 40 to 50 hours late. The store went back to a backup 30 hours later, and had none of them. Answers warned. But the manual promises that agents bring a backup of the last 50 hours up to date.

**Cause.** A store loses samples by their arrival, and an agent kept them by their time. Nor did the store take one that was over 56 hours old.

**Fix.** The agent already records the times of what came late. It now trims and thins its samples only up to the oldest of those, until 51 hours after they came.
The embedded store takes samples back to 106 hours, or to its retention. A warning covers 101 hours before a loss, since what is sent again can be lost again.

The independent check of the fix emptied an agent after it had sent such samples again, and restored the store once more: 263 of 288, with no warning. The agent took a marker
that reached back over 50 hours for that of no write. It now passes over only those that cover all history.

Keeping only the late series was rejected. The sample store deletes by whole hours, and history is nearly always loaded for all series at once.

**Tests.** In `internal/role/agent`: `TestALateSampleIsSentAgainHoweverOldItHasBecome`, `TestALateSampleOfAMetricThatNoPlanReadsStaysForTwoDaysAfterItCame`, and more cases of `TestAReceiptIsShortIfTheAgentMayLackWhatItWrote`.
`TestAgeLimits` in `internal/role/raw`. On the real programs, built with a clock that can be set, the store now has all 595 and no answer warns.

**Cost.** For two days after a load of history an agent's disk holds up to twice as much. Warnings reach twice as far back.

**What remains.** On Cortex the limit is 55 hours, since Cortex takes nothing over 56. That covers every loss of power, which takes late samples of the last 4 hours, and not a replaced store.
A refill copies only 51 hours, so an agent that has lost its disk since signs short. Answers warn in both cases. `TestAnOldLateSampleGoesToACortexThatReplacesTheStore` is marked as expected to fail.
