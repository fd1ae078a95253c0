# An agent's key passed the limits by saying that it was resending (bug 6.11)

A model testing access found it. At a store that had lost nothing, an append with the flag `Mending` stored 2,000 series under a limit of 100, and a sample a year ahead.

**Cause.** The log lifted every limit on the caller's word.

**Fix.** The owner lifts limits only at the times of the log's own gaps. Cleared gaps count, since an agent may come back late. If a limit refuses a resend at another time, the call gets a 503. A final refusal would make the agent give the sample up, though a replaced store's gap may be yet to come.

**Test.** `TestAResendPassesLimitsOnlyAtTheTimesOfAGap` fails without the fix.

**What is left.** After a restore, an agent's key can still pass the limits at times up to 10 minutes after that restore. The store has nothing to check such samples against.
