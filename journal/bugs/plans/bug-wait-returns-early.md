# `terrace wait` returned too early

**Found by** the check that kept a record of requests, that of the operator's tools, and the history checker.

**How it showed.** With the controller stopped just after an install, it named the old generation as up to date. Just after a partition had healed, it returned while an engine still sent planned queries to raw.

**Cause.** Without a controller an engine checks only that its rosters are current, and the wait took its copy of the plans for the newest. It passed over engines that the controller still took for down, and did not look at the way from an engine to the holders of its summaries. An engine with no generation passed for one that is down.

**Fix.** A wait begins by reading the catalog, or else the store's markers of decisions after the catalog's new `Decided`. It pings the engines that count as down, and ends with each engine opening the summaries that others hold, as a query would. Always needing a controller was simpler, but a wait for writes works without one, and scripts rely on that.

**Checked since.** 289 waits, each after a write, ran while up to three nodes at once were killed or paused for up to 70 s. None failed within 90 or 200 s, and none of the 2,221 answers asked just afterwards lacked the write.
A wait does not return while an engine answers clients and can complete no round, as when it is cut off from both the controller and the store: that engine could still serve its old panes.
The script of a refresh that went back to an engine's own copy waits in that very state, only to have a pane sealed early. With that refusal ignored, it holds.

**Tests.** The three in `test/simulation/wait_test.go`. Both scripts hold.

**Cost.** A wait takes up to 3 s more with a paused controller, and up to 2 s with a silent engine.
