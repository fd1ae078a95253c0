# A scripted test stopped catching its planted bug

**Found by** the run of planted bugs. `TestAClaimInTheMiddleOfARoundRewindsItsCursor` passed with the rewind of cursors taken out.

**Cause.** The test delayed a round's call for 200 ms, and a write had to claim its source and be acknowledged in that time. The simulation draws each call's latency.
A new field in the requests for panes (fd551e2) changed the schedule, the write took 251 ms, and the round never heard of its marker. The product was right throughout.

**Fix.** The test holds the call until the write is acknowledged.

**Test.** `go run ./test/simulation/run --plant --only AClaimInTheMiddle`.
