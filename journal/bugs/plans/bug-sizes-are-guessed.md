# A plan that is installed before its data can overflow

**Known from** reading the planner, and from [the work on unknown sizes](../../decisions/unknown-sizes.md). **No fix is possible.**

**How it shows.** `sum by (customer) (x)` is admitted on an empty cluster. Then 5,000 customers are written, of which a day does not fit an engine of 128 MiB. Such a plan is meant to be rejected at install.

**Why.** The cluster and the request are the same whether 5 customers follow or 5 million. So an install gives both one verdict. Refusing would refuse every query with a `by` and no declared size, and the promised interface has `terrace up` install those on an empty cluster.
Data that is there at install can grow in the same way. Refusing the later writes would lose samples for a dashboard's sake.

**What holds instead.** No node passes its budget, and no answer is wrong: the summary stops at its cap, its queries come from raw, and the controller plans again with measured sizes.

**Test.** `TestAPlanThatIsAdmittedBeforeItsDataStillFits` in `internal/planning/planner`, marked as expected to fail.
