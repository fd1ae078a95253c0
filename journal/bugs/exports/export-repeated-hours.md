# A crash of an export repeated hours (35.5)

**Found by** a model that tested 0.5.0's export against real receivers.

**How it showed.** The raw node restarted during a backlog, and the export was killed near its end. VictoriaMetrics got 205 minutes twice.

**Cause.** The saved progress applied only to records of the same owner's epoch. And the ledger was saved only at a stop, so it could not make up for a header that merges records from both sides of a cursor.

**Fix.** The log is asked whether it contains the saved heads. Each request that is taken is appended to a journal of the ledger, which is synced with the progress. The script now has 0 minutes twice.

**Cost.** A write for each request, and up to 128 MiB of disk.

**Test.** `TestAKillRepeatsOnlyTheRequestsUnderWay` and `TestAKillJustAfterABacklogRepeatsNothing`.
