# A refill of native histograms took an agent past its ceiling

**Found by** the independent check of limits.

**How it showed.** An agent of 112 MiB with an hour of 500-bucket histograms had its disk emptied, and grew to 163 MiB. Killed at its ceiling, it died 14 times in 40 s.

**Cause.** Refills and resends counted samples, whatever their size, and took each series whole.

**Fix.** Both go by bytes, 1 MiB at a time, and cut a series that takes more.

**Test.** `TestLargeHistogramsAreCopiedAFewAtATime` in `internal/role/agent`.
