**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# An engine made a round just as a new catalog took over its cluster

**Found by** a random sequence of operator actions under load, with the script of the independent check of the operator's tools.

**How it showed.** Store and catalog were lost, and `--replace-store` was given. The aggregators were still away. Once a plan was installed, 26 answers from summaries had no series, with an error of 0.

**Cause.** The commit that took over the lost cluster let its nodes in, and the loss was recorded only at the leader's next look. An engine made a round between the two, with no shards, and took that for its `as_of`.

**Fix.** That commit records a [setback](bug-catalog-forgot-its-debtors.md) too, which stays until the loss takes its place.

**Test.** `TestANewCatalogThatTakesOverALostClusterLacksItsClaims` in `internal/role/controller/rules`.

**Cost.** None.
