# Three bugs of the store that stay open (1.16, 1.17, 1.18)

All were known in 0.4.0. These designs were worked through against the code, and none was built.

## A flood of host names keeps real new hosts out (1.17)

`TestANewHostIsTakenDuringAFloodThroughItsAgent` shows it. While a flood lasts, a real host's first sample through the same agent looks just like the flood's.
Afterwards a raw node could pack the idle sources, as it does [imported ones](past-pods-stopped-writes.md). That alone would let no host in where the aggregator's room is full, since it keeps every source whole.

## Two raw nodes with one id and address depose each other (1.18)

`TestTwoNodesWithOneIDAndAddressDoNotKeepDeposingEachOther` shows it. Each takeover is fenced, so nothing is lost.
A deposed clone could stay away for good, but the log would then be down if the other died. The time that a replay takes on an overloaded node was not worked on.
