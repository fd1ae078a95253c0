# A resend of two days outlasted the promised 5 minutes (9.11)

**Found by** a model testing the operator's tools. One agent had to resend 49 hours of 18,000 series to an idle bucket.

**Cause.** It sent one batch of 1 MiB at a time. A log in a bucket acknowledges ten times a second, so both sides mostly waited.

**Fix.** An agent has up to 8 more batches under way, one for each 32 MiB of its ceiling. The case then took 115 s, in one run on four cores.

**Test.** `TestAResendDoesNotWaitForEachBatchInTurn`.

**Cost.** The memory of those batches, and more load on the store during a resend.

**What is left.** The time still grows with what is owed. That run resent 1.8 million samples a second. A fleet that owes more than its store can take in 5 minutes needs longer.
