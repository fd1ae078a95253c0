**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A frozen Cortex replica failed queries and writes once its ring had blocks

**Found by** the independent check on Cortex.

**How it showed.** One replica got SIGSTOP. 4 queries failed in each of 3 runs, and in one of them 7 writes, over 32 s. A ring with no block had no failure, and our test rings had none.

**Cause.** Any read that overlaps a block also asks one store gateway, and waits for it until the connection is given up. That included the reads of markers on which writes depend.

**First fix.** The shipped file has `query_store_after: 3h`, so writes and reads of the last 3 hours need no gateway. More is not safe: a replica on a new disk is sent only its last hours.
Cortex's health checks for gateways were read, and not used: they do not end a call that is under way.

**Test.** The first script then had no failure in 300 writes and 194 queries.

**Second fix.** A read that reached further back could still wait for the frozen gateway. In a ring of three each gateway has every block anyway, so each querier now asks only its own.
A frozen replica then holds up only the calls to its own address, which Terrace moves elsewhere. The last part of `TestCortexHidesNoStoredSampleBehindABlockOfLateOnes` tests it.

**Cost.** In a ring of more than three, each gateway loads the index headers of all blocks.
