**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A replica that was cut off from its ring failed one query at each engine

**Found by** the independent check of Cortex.

**How it showed.** With packets dropped between one replica and the other two, a raw query at that replica got 503 after 9 s. The next went elsewhere.

**Cause.** Such a replica answers pings, so it passed for one that is only slow. And once it has given up on the others it answers with a failure, which was never repeated elsewhere.

**Fix.** A replica that keeps a call for 2 s is also asked for one metric's metadata, which needs its peers. If that takes it over 3 s, and another under half a second, the call goes on.
So does one that fails for lack of a quorum.

**Test.** `TestAReplicaThatIsCutOffFromItsRingFailsNoRead`. On real Cortex, cutting off each replica in turn for 12 s failed 2 queries before the fix, and none after it. The slowest took 10 s.

**Cost.** One or two small requests for each call that takes over 2 s. While a ring has no quorum, each call tries up to three of its machines.
