**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# An engine that was downgraded after the aggregators' upgrade built no summaries

**Found by** the independent check of the operator's tools, as a lead.

**How it showed.** After a whole upgrade, an engine back on 3e0808c said "block has format version 4, and this build reads 1 to 3", and `terrace wait` timed out.
That release's manual says that such an engine builds its summaries again.

**Cause.** Aggregators sent version 4 to every caller.

**Fix.** A request for panes states the caller's plan version. One that states none gets version 3, with what that cannot say left undecided.
Such an engine keeps panes without the flags of their terms, and in parts of the earlier numbering. So after its next upgrade it takes up no checkpoint of its own for a plan of version 2.
The same mends an aggregator of 3e0808c that gathers a part from upgraded ones.

**What failed.** We first refused that engine the panes of a plan of version 2, and had the controller plan again for it. Under load the engine never became ready:
the new generation waited for the active one to be whole, which needed that engine's copies.

**Tests.** `TestEnginesGoBackAfterTheUpgrade` in `test/upgrade`, `TestAFormerBlockHasOnlyWhatItsVersionCanSay`, and the last case of `TestAnOlderTileIsNotFresh`.
The first once restarted the controllers within 2 s of the store, against the changelog's steps, and 11 of 877 answers were refused. It now waits the 15 s, under load.

**Cost.** The engine builds its summaries twice, going back and coming forward. While it is back, its answers have that release's faults.
An engine of 786a945 still gets nothing from upgraded aggregators, as under 3e0808c.
