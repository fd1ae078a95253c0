# An old disk brought back an aborted plan, and a repeated abort acted again

**Found by** the independent checks of the operator's tools and of the tiers.

**How it showed.** A controller's disk from between a plan's staging and its abort passed as current, and the plan became active. And an abort that was repeated with its token, after another abort, aborted a third plan.

**Cause.** Only stagings and changes of rosters were marked in the raw store. Only the last abort's token was kept, and an install that was refused or changed nothing kept none.

**Fix.** `Propose` itself moves the position for any change of the generations, of drains or of `Forgotten`, so no rule can forget to. An abort and a drain are answered once the marker is stored. The catalog keeps digests of the last 100 tokens, with their results. A token in the aborted generation's record would have gone with it after 12 plans.

**Tests.** `TestEveryDecisionMovesThePosition` and `TestARepeatedAbortDoesNothing`. The three scripts failed on the old binary, and hold.

**Cost.** An abort or a drain gets a 503 while the store is down, though it takes effect. More old disks need `--abandon-catalog`. A repeated install that was refused gets a short reason, and not the first report.
