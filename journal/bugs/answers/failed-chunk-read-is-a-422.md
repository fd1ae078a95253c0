# A chunk that could not be read gave 422 (12.5)

A model testing the record of requests found it, with failed-chunk-read-is-a-422.py. While the bucket denied reads, a raw node
answered 56 of 112 good queries with 422, which says that the query is at fault.

**Cause.** A raw node fetches chunks as their samples are read. Errors of a selection were marked as the store's, and an iterator's were not.

**Fix.** They now are, and give 503.

**Test.** `TestAChunkThatCannotBeReadIsTheStoresFailure`.
