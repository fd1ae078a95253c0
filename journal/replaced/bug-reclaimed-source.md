**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A late write was missed when an agent claimed a source again

**Found by** the independent check of the tiers.

**How it showed.** A host moved from agent A to agent B, and A released it. Later A took a late sample of that host. Summaries lacked the sample for good,
with error 0: 22 of 24 such writes with the aggregator paused for 0.1 s, and about 130 of 200 with no fault, when they began within 5 ms of a round.

**Cause.** A claim that was taken up again kept its old `Since` and `Added`. A round that still had the old roster read A's new marker, and had B rebuild the panes.
When the new roster came, the cursor went back only for claims that were added after the old one, so nobody reported that marker again.

**Fix.** A claim records its last resumption: the member's position then, and the roster's. A reader of an earlier roster goes back to it.
One that has missed two resumptions goes back to the claim's start. Moving `Added` alone would have been right too, but a host that
flaps between agents would then have had its shard's whole history rebuilt each time.

**Test.** `TestAClaimThatIsTakenUpAgainSendsReadersBack` in `internal/role/controller/rules`.

**Cost.** One optional field of a claim. Aggregators of earlier releases ignore it.
