# A small agent refused writes with long random labels (20.10)

**Found by** a model testing [the fix of 13.10](../writes/large-write-was-read-in-part.md), which caused it. An agent of 256 MiB answered 413 to two writes of 100 hosts.
One had 200,000 series in 8 MiB, of which each 20 shared a random id. The other had 100,000 series, each with its own id. The agent asked for 187 and 201 MiB.

**Causes.** Series were dealt to piles by hash. That parted the neighbours which share labels, so the piles were far larger than the body.
And the request stayed charged for three times its body, which was garbage by then.

**Fix.** New series go to the piles in runs of 256, and a repeat follows its first. If that leaves one pile with over twice its share, the message is dealt again by hash.
The piles may use what was charged for the body.

**Not built.** Charging only for the call that is under way would need the logs to take turns, and one slow log would then hold up the others.

**Cost.** About 20 bytes for each series while the request is dealt. An uneven request is decoded once more.

**Left.** An agent must still hold six times the compressed series. On one of 256 MiB, that allows about 25 MiB.

**Test.** `TestASmallAgentTakesLargeWritesOfEachShape`. Two of its three shapes got 413 before.
