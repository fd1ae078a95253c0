# A frozen Cortex replica failed queries and writes once its ring had blocks

**Found by** the independent check on Cortex.

**How it showed.** One replica got SIGSTOP. 4 queries failed in each of 3 runs, and in one of them 7 writes, over 32 s. A ring with no block had no failure, and our test rings had none.

**Cause.** Any read that overlaps a block also asks one store gateway, and waits for it until the connection is given up. That included the reads of markers on which writes depend.

**Fix, in part.** The shipped file has `query_store_after: 3h`, so writes and reads of the last 3 hours need no gateway. More is not safe: a replica on a new disk is sent only the last 4 hours.
Cortex's health checks for gateways were read, and not used: they do not end a call that is under way.

**Test.** The first script then had no failure in 300 writes and 194 queries. There is no Go test, since a ring needs minutes to discover its first block.

**Left.** A read that reaches further back can still wait for the frozen gateway, and be refused, in the first half minute. So can a new source's first write.

**Cost.** None.
