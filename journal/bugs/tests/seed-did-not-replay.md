# One simulated seed in 240 did not replay

**Found by** CI: `TestASeedReplays` failed once.

**How it showed.** Of 240 seeds, number 191 parted from its second run, in five tries of six. Reads of an aggregator's stand-ins started at one instant in different orders.

**Cause.** A context cancels its children in the order of a map keyed by their addresses. That was known to reorder timers, and was mended for timers alone. It also reorders the goroutines that wake.
CI replays 30 seeds, whose stories change with every commit, so about one commit in eight could fail.

**Fix.** The simulation's build has contexts cancel their children in the order they were made. It also turns off the mutex's starvation mode, which goes by the real clock. That was found by reading.

**Test.** Seed 191 then replayed six times in six, and so did each of the first 800 seeds, once.

**Cost.** Five more edits of Go's source to keep up to date. The product is unchanged.
