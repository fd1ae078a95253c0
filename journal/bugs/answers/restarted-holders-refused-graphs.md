# Graphs were refused once both holders had restarted in an outage (5.11)

A model reading the journal found it, in [old-graphs.md](../../decisions/old-graphs.md). The contract promises a dated graph while the raw store is down.

**Cause.** A checkpoint had no `as_of`. So saved panes served nothing until a round ended, and no round ends without the store.

**Fix.** A checkpoint has all that an answer states: `as_of`, the stale panes with their own, the unconfirmed landings, the gaps and the censuses.
An `as_of` alone would have joined panes that show half of a write, and dropped the warnings of gaps.
Until its first round, an engine prefers any holder whose panes reach further. A saved census counts only for saved panes, so rules do not go by it.

**Tests.** `TestGraphsAreDatedAfterBothHoldersRestartWhileTheStoreIsDown`, and the three after it. On real processes, 8 of 8 graphs were refused before. None was after, with the store killed or paused.

**Cost.** A checkpoint grows by its landings, and by up to 1 MiB for each census. After a kill the graph ends at the last checkpoint, up to two minutes earlier.
The first pass of a partial generation is still not saved.
