What was left here is fixed: [an import names a replica](../../decisions/pairs-grade-short-rounds.md#two-pairs-and-imports).

# An import doubled a pair's slow series (18.4)

**Found by** a model testing the clients. Cortex kept one replica without its label, while the other wrote to Terrace. After Cortex's blocks were imported, series sampled over 90 s apart showed twice.

**Cause.** A sample with no replica label was hidden only within 90 s of a copy's.

**Fix.** It is also hidden within the copy's interval. **Test.** `TestAnImportOfAnotherReplicaAddsNothingToASlowSeries`.

**What is left.** That reaches 12 minutes, since a read looks for copies only that far back. Looking an hour back would widen every read's look at the index, with or without pairs.
