# The ledger took two NaNs for one

One run of `TestAFolderKeepsItsPromisesUnderFaults` reported a false conflict, and then two values, for one sample. Both values printed alike: an empty histogram whose sum is NaN.

The load draws two NaNs besides the staleness marker. The store compares a histogram's sum by its bits, as Prometheus does, and the ledger compared it as text.
So if two such histograms fall on one time and differ only in the NaN, the store rightly refuses the second, and the ledger takes that for a refusal of the first.
That needs two empty histograms of one schema and threshold, which is why no earlier run met it.
The log has no bits, so a reviewer who did not write the change replayed the writers' generators. For that series and time, and for no other, they draw two such histograms,
with the sums `7ff0000000000bad` and `7ff8000000000001`. An agent's draws depend on which writes failed, and one pattern of 12 gave its sample. That is strong evidence, and no record of what was sent.

A fingerprint now has the sum's bits, as a float's always had. That is stricter, since a read must now keep them too. The reviewer accepted it. If the report comes again, the store is at fault.
