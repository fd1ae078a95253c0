# An engine's rounds waited for its checkpoint

**Found by** the field trials.

**How it showed.** A plan of 3,000 queries was rolled out beside a small one. While each engine saved its 78,000 files, `as_of` fell 64 s behind, and 36 of 804 answers of the old plan came from raw.

**Cause.** Each round tells the store which generations to drop. That took the one lock which a flush held from its first file to its last, even when there was nothing to drop.

**Fix.** Each summary has its own lock for its files. A drop waits only for those of the summaries that go.

**Test.** `TestADropDoesNotWaitForAnotherGenerationsFlush` in `internal/storage/columns`.

**Cost.** None.
