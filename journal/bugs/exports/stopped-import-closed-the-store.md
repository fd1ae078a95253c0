# An import into a stopped store kept it from opening (31.21)

**Found by** a model that tested the operator's tools. `terrace import --store` of 900,000 pods exited 0, and the raw node of 256 MiB never opened that log again. Through `--url` the same import was refused.

**Cause.** The command did not know the node's memory.

**Fix.** A raw node notes its id and its memory in its claim, and later claims keep that. The import counts its sources against it, as it does for a running store.

**What is left.** A store that only an earlier release has served has no such note. The count is the least that sources take, so an import that only just passes is not stopped later, as a running node would stop it.

**Test.** `TestAStoppedStoreTakesNoMoreSourcesThanItsNodeHadRoomFor`. **Cost.** One more pass over the blocks' indexes. To import more, start the node once with a larger `--max-memory`.
