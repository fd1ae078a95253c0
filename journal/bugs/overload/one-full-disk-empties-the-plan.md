# One engine's full disk took queries off summaries (5.6)

Models testing the tiers and the record of requests found it, with one-full-disk-sends-all-engines-to-raw.py and
engine-started-on-a-full-disk-empties-the-plan.py.

**Causes.**

1. An engine reported its disk's failure as `over_budget`. The controller took that for growth, and planned with ever larger sizes until queries went to raw.
2. Such an engine counted for placement and readiness, so it held up every rollout and `wait`.
3. The default budget came from the free space at the start. After a start on a full disk it stayed near nothing, and plans went by it.

**Fix.** The failure is `disk_failed`, which calls for no plan. The engine's record in the catalog says so too, and plans, placement,
rollouts and `wait` pass it over, unless no other engine is better off. The default budget rises when there is more room, and is kept
in the checkpoint. It falls only if the file system shrinks. Taking it afresh each time would have let a nearly full disk shrink the plan.

A model testing that fix had all installs refused by a new engine on a disk with 8 MiB free. So a disk also counts as full
while its default budget has reached neither 4 GiB nor a twentieth of its size.

**Tests.** controller/disk_test.go, engine/disk_test.go, and the test of a full disk in `storage/columns`.

**Cost.** The catalog and the checkpoint each have one more optional field. If other files take an engine's room for good, its budget
stays too high until `--disk` is given.

**Still open.** With a little more room, such as 120 of 1,500 MiB, a new engine passes for a small one, and installs are refused.
new-engine-on-a-nearly-full-disk.py shows it. A higher threshold would only move the edge: the planner must leave out an engine that is too small.
