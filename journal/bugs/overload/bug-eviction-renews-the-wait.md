# Refusals took 13 s where 5 were promised

**Found by** the measurement in [choosing a holder](../../decisions/choosing-a-holder.md): with both holders paused, the slowest refusal took 12.7 s.

**Cause.** A planned query waits 5 s for a turn at the raw store. Each time that the scheduler evicted it to a lane for longer work, it got 5 s more.

**Fix.** The 5 s run from its first wait. After them it still takes a turn that is free.

**Test.** `TestAnEvictionDoesNotRenewTheWaitForRaw` in `internal/execution/query`. The measurement was not repeated.

**Cost.** Some queries that would have had a turn later are refused.
