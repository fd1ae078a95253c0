# `plan suggest` printed a query that was planned already

**Found by** CI, once, in `TestFirstDay`: two queries were suggested where one had fallen to raw for want of a plan. The output did not name the second.

**Cause.** A request that needs raw is recorded as unplanned by the plan that it was bound to, but was stamped with the generation that was active when it ended.
If a plan came to serve during the raw read, as the first one can just after `terrace up`, the record passed for one of that plan, and was never checked against it. That this was CI's case is inferred.

**Fix.** The record has the generation that the request was bound to.

**Test.** `TestAQueryThatIsPlannedDuringItsRawReadIsNotSuggested`. `TestFirstDay` is unchanged.

**Cost.** None.
