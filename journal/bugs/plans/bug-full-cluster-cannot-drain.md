# No engine could be drained if the plan needed them all

**Found by** the field trials: one of three engines stayed "draining" for good.

**Cause.** Every plan had two copies of each summary. If those did not fit the engines that were left, no plan was staged.

**Fix.** When the engines have become fewer and two copies do not fit, the controller plans with one, and gives a second to as many summaries as have room. Status names the rest as `single_copy`.
The next engine that joins brings a plan with two again.

At first an install still needed room for two, so even the running queries were refused with `--rebuild`. While the newest plan has single copies, a check, an install and a rollback may have them too, and say so in a note.

An earlier attempt turned this down because it halves availability quietly. But stopping the engine undrained leaves the same summaries with one copy, and a cluster of two engines drains to one already.

**Not chosen.** Admitting only plans that survive the loss of an engine would refuse plans that run today. Sending queries to raw until the rest fits would get them refused on a large fleet.

**Test.** `TestAnEngineOfAFullClusterCanBeDrained` in `internal/role/controller`.

**Cost.** Until an engine joins, the queries of a summary with one copy go to raw while its engine is down.

**Since then.** Copies move without a new plan, and the engines that are left keep two of each. One copy now lasts only for a rollout: see [the review of changed fault tests](../../measurements/changed-fault-tests.md).
