**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# The first pane after a fence was never built

**Found by** the independent checks of the tiers and of the operator's tools.

**How it showed.** After a fence or `--abandon-catalog`, `terrace wait` timed out at "99% done", until the pane left the history a day later.

**Cause.** `Grid.Snap` returned an empty span as it was. The engine trims to the start of its history of a minute ago, which was then empty, and so cut the first pane's span in two. The lacking part had no grid time, so no pull could bring it.

**Fix.** `Snap` snaps both ends of any span. An empty one stays empty. Mending only the trim would have left the trap for the next caller.

**Test.** `TestATrimLeavesTheFirstPaneAfterAFenceWhole`. The script holds.

**Cost.** None.
