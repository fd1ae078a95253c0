# No gap could be cleared after an import of many past pods (21.10)

**Found by** a model testing the operator's tools, with 130,000 pods on a raw node of 256 MiB. Answers warned for good, and retention deleted nothing.

**Cause.** `clear-gap` first lists the log's sources, and asked for them in one reply. The node had no room for that.

**Fix.** It asks for one shard at a time.

**Test.** `TestAGapIsClearedThoughItsSourcesDoNotFitInOneReply`.

**Cost.** One call for each shard.
