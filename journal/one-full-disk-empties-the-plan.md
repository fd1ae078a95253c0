# One engine's full disk took queries off summaries (5.6, partly fixed)

Models testing the tiers and the record of requests found it, with one-full-disk-sends-all-engines-to-raw.py and
engine-started-on-a-full-disk-empties-the-plan.py.

An engine reported its own disk's failure as `over_budget`. The controller took that for growth, and planned with ever
larger sizes until queries went to raw. The failure is now `disk_failed`, which calls for no plan. The test of a full disk in
`storage/columns` asserts that code.

Two parts remain. Such an engine still counts for placement and readiness, so by reading it holds up a rollout. And one
that starts on a full disk still takes its default budget from the free space once, which is the second script's cause.
