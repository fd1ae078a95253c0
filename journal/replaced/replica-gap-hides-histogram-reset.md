**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A gap in one Cortex replica hid a native histogram's reset

**Found by** the independent check on Cortex.

**How it showed.** A replica was frozen while a histogram went 1, 100, and after a restart 2. Raw answers gave an increase of 11 for 1,025, in over 80 of 100 tries.

**Cause.** That replica saw 1 and then 2, and marked the second "no reset". Cortex keeps the mark when it merges replicas, and PromQL does not look again where it finds one.

**Fix.** The client checks each such mark against the sample before it in the merged series. Clearing all marks would be as right, but then every window would check again.

**Test.** `TestAReplicasGapHidesNoHistogramReset`. With real Cortex, 0 of 100 answers were wrong.

**Cost.** One comparison of buckets for each histogram that is read from a foreign store. It was not timed.
