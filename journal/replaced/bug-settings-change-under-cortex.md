**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Cortex dropped acknowledged histograms after a change of its settings

**Found by** reading, and reproduced by the independent check of Cortex: histograms were turned off for 30 s by runtime configuration, and 80 of 110 acknowledged ones were stored.

**Cause.** A kind of sample was read back once for each connection, and every 10 minutes. A runtime setting needs no restart.

**Fix.** Each push with a native histogram, or a sample over an hour old, has one read back before it counts.
So has the first marker on each connection: a repeated sample, which the right store already had, could vouch for a wrong `--raw-write-url`.

**Test.** `TestWhatAStoreDoesNotShowIsNotAcknowledged` in `internal/storage/rawclient`.

**Cost.** One read of one series for each such push. If that read fails, or takes over 2 s, the write still counts, so that a slow read path stops no writes.

**A swap behind a proxy** makes no new connection and no failed call, so another store took acknowledged writes for up to 10 minutes. The embedded store now names its run in each answer, and a change
has the stamp looked for again. On any other store, one read after each marker must show both that marker and the last stamp (`rawclient/swap.go`). With rings, the samples' ring is asked for its stamp too.
The tests are `TestAStoreThatIsSwappedBehindAProxyAcknowledgesNoWrite` and `TestAnotherRunOfTheEmbeddedStoreIsCheckedAfresh`.

That costs a write on Cortex one more round trip, and two with rings. At the measured 7 ms a read, the default fleet's 2,700 writes a second would take 38 more cores, a quarter on top of their samples'. That was not run.

**Left.** As above, a read that fails or takes over 2 s lets the write count.

## A sender whose clock is ahead

The independent check of the clients found that histograms from the future were never read back: with the setting off, 19 of 58 were acknowledged and dropped.
They now are. `TestWhatAStoreDoesNotShowIsNotAcknowledged` has that case. A store that hides the next ten minutes from reads gives such a sender 503 until the time has come.

`max_query_lookback` cuts reads short with no error, which that check suspected too. It now counts as the store's retention if it is the shorter (`TestAStoresRetentionIsTheShortestThatAMachineReports`).
