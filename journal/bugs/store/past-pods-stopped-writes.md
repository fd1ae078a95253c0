# The past pods of an import stopped writes and summaries (1.6)

**Found by** a model testing the operator's tools. After an import or upgrade of 80,000 past pods, a node of 256 MiB took no write.
With 120,000 the log never opened again, and 150,000 made 1,201 shards, which stopped summaries.

**Cause.** Each past pod was a source of about 1 KiB, in the room of live ones, with an appender and a writer's place in a shard. No limit applied.

**Fix.** A source that only imports have written is kept packed. It has its name and times, and shares its records and metrics with others.
No format changes, so a stuck store is packed as it loads. Packed sources have a room of their own, past which a running node refuses a batch.
What an upgrade brings beyond that takes the memory of requests, and stops no write. Imports make at most 20 shards of a log, and take none of a shard's room.
Dropping ended sources from the table would have no limit at all, but summaries of their times would then be wrong.

**Tests.** `TestPastPodsKeepNoLiveHostOut` and the two beside it. `import-of-old-pods-stops-all-writes.py more` and `upgraded-store-takes-no-writes.py` pass.
At first `import-of-old-pods-stops-summaries.py` still gave a new host 400, since imports counted towards its shard's room. It passes now. A store that 0.4.0 had wedged with 120,000 pods took writes again, and had all 240,000 samples.

**What remains.** An import counts its new sources before it writes (`TestAnImportWhoseSourcesCannotFitWritesNothing`), but only the least that each takes. Near the limit a later batch may be refused. One into a stopped store is not refused. A log whose packed sources pass all
the memory for logs, by arithmetic 480,000 at 256 MiB, does not open until `--max-memory` is raised. Aggregators still keep every source, with no limit for imported ones.

**Cost.** An import reads its indexes once more. Each cut unpacks every such source, partly under the log's lock. That was not measured. Packed sources lower a node's limit on series, by 30% at most.
