**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# The field trials, run again

The programs of the field trials, and the scripts of the independent checks of answers and of the tiers, were run on builds of the last round. Four cores were shared with other tests.

| Set | Held | Of |
|---|---|---|
| Answers | 8 | 8 |
| Tiers | 16 | 17 |
| Cases | 31 | 31 |
| Stress | 39 | 43 |

Those counts include two that held only after a fix: [a checkpoint that stalled rounds](../bugs/answers/bug-checkpoint-stalls-rounds.md), and a host left out just after store and catalog were restored. Two more were first stopped by our own cap on memory.
The script of a clone stops where [the clone's write is now refused](bug-clone-at-the-same-url.md). These four did not hold, and showed no wrong answer:

| Program | It demands | It got |
|---|---|---|
| A day of `count(count by (shipper) (x))` | 300 ms | Answers in 3.4 s for 10,000 groups, and 12.5 s for 40,000. The larger used to be refused. |
| 300 graphs of one service's native p99 at once | 5 times the classic one's processor time, and 300 ms for a small query beside them | 11 times, and 10 s |
| Hosts that are gone | One read of the store a minute for each | 2.7, [while their windows pass](retired-hosts.md) |
| Late samples of another metric | | No verdict: it met our cap on memory once, and our limit of 700 s once. |

Restarting all aggregators of 40,000 agents was not measured again, for want of machines.

## Plans, waits, status and answers, once more

The 42 scripts of those known bugs ran once each at 60de3d6, on four shared cores. 36 held as they are, and the distinct count missed its 300 ms again, with answers in 1.3 and 7.8 s. Five held only as adapted copies:

| Scripts | Change | Why |
|---|---|---|
| Four on Cortex | Replicas start through `terrace cortex`. | The shipped file does not load otherwise. |
| Two of those, which read old blocks | No `consistency_delay` | They empty every ingester seconds after an upload, to stand for 60 hours. [Gateways now leave out so young a block](gateway-skips-overlapping-samples.md). |
| A refresh that goes back to an engine's own copy | A refusal of its `terrace wait` is ignored. | [It waits while an engine is cut off](../bugs/plans/bug-wait-returns-early.md). |
