# A graph across an offset went to raw after each repair

**Found by** the history checker, on rings.

**How it showed.** With every fault mended and `terrace wait` returned, `sum(rate(x[5m])) / sum(rate(x[5m] offset 10m))` needed raw for a step five minutes back. One host in a hundred was late.

**Cause.** Panes of different times are [joined only once a round has found them untouched](bug-half-a-write-in-one-value.md). A second round follows new panes, but not repairs of history. Those stayed unusable until the next regular round, up to 15 s later.

**Fix.** A request that lacks nothing else asks the holder for a round, and waits up to 4 s.

**Not chosen.** A round after every repair would never stop on a fleet with a late host, whether or not anyone asks for those times.

**What remains.** While late writes keep touching both operands, or rounds take over 4 s, such steps are still raw. After a wait in vain the query does not wait again for 30 s.

Plans now avoid most such joins: see [late hosts sent joins to raw](bug-late-hosts-sent-joins-to-raw.md).

**Test.** `TestAGraphAcrossAnOffsetWaitsForARepairToBeConfirmed` in `test/simulation`.

**Cost.** While such a request waits, an engine does up to two more rounds a second.
