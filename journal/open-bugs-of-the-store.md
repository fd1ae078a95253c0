# Three bugs of the store that stay open (1.16, 1.17, 1.18)

All were known in 0.4.0. These designs were worked through against the code, and none was built.

## Two raw nodes with one id and address depose each other (1.18)

`TestTwoNodesWithOneIDAndAddressDoNotKeepDeposingEachOther` shows it. Each takeover is fenced, so nothing is lost.
A deposed clone could stay away for good, but the log would then be down if the other died. The time that a replay takes on an overloaded node was not worked on.
