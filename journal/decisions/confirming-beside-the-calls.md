# Confirming agents' copies beside the calls

**Problem.** An agent that has written since the shard's last round evaluates a copy which only the store can vouch for. That is 30 to 46% of replies.
The call held one of the aggregator's 24 turns, and one of its merge's 8 places, while the store answered. With the store 70 ms away,
[a day's history took 378 s](../measurements/history-on-one-machine.md) and the aggregator used a third of a core.

| Option | Verdict |
|---|---|
| 256 turns | A prototype took 456 s to 50. But its simulated agents never queued, and live panes lose their protection. |
| Give up the turn, and keep the reply until it is confirmed | Argued. Each waiting reply keeps its memory and its place in the merge, so the round trip still binds. |
| Have agents evaluate exactly the cut | Argued. An agent keeps no versions of its samples. |
| **Merge each reply at once, and release the merge when all are confirmed** | **Chosen.** The prototype took 456 s to 101. |

After a refusal, or a failure of the store, the merge is thrown away. It is made again with each reply confirmed first, so one bad agent costs at most one more evaluation.
The first failure also cancels the calls that are left. The newest panes are still confirmed first, since each reply of those enters a cache by itself.

## The gain, by itself

`compare run far`, one run each, on 4 cores of a busy machine. The seeds differ, and the earlier run is that of the entry above.

| | Day graphs | Every step | Calls to an agent | Aggregator's core-seconds |
|---|---|---|---|---|
| Before | 93 s | 378 s | 427 | 121 |
| After | 28 s | 119 s | 438 | 84 |

## Wrong guesses, in planting the bug

- A merge that is released whatever `wait` says gave no wrong answer in the simulation. The refusal cancels the merge, which then fails by itself.
- Nor did a verdict that is ignored, though the agent is still marked as declined. A later pass from a stand-in probably replaces those panes before the story looks. `TestARefusedCopyReachesNoReplyCacheOrFile` does catch it.
- The planted bug therefore never asks the store.
