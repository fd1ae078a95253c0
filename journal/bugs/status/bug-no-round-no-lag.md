# An engine with no round reported no lag

**Found by** the independent check of the operator's tools.

**How it showed.** An engine restarted while no aggregator ran. After 75 s of answers from raw, its lag was 0 in status and in its metric, so the alert could not fire.

**Cause and fix.** The lag was left unset until the first round. It is now the time since the start.

**Test.** `TestAnEngineWithNoRoundLagsByItsAge` in `internal/role/engine`.

**Cost.** None.
