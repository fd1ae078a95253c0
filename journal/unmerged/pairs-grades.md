# Grades of a pair's short rounds: built, and not merged

[pairs-grades.patch](pairs-grades.patch) applies to the commit that added it, and has code, tests and the manual's pages. A log's owner stores which rounds of a replica
came only in part, and the whole target then passes to the other replica. It would end 3.6 and 20.8, and most of 3.5.

On fresh seeds it had 20 flawed worlds of 600, where fa30e3c4 has 66. It also had 141 doubled points where replicas agree, for 136, and was to have no more.
[The decision](../pairs-grade-short-rounds.md) has all the numbers.

Before it is merged:

1. Trace those doubles: `go test ./test/system/pairs -run RandomMixes -long -first 880000 -v`, with and without `Trace.Ungraded`. Then judge on new seeds.
2. Raise `plan.Version` and the format of replicas, if a release has gone out meanwhile. An older agent ignores the grades in its receipts.
3. Measure the grader's memory and time. Run the simulation, the history checker and an upgrade, which have not seen it.
