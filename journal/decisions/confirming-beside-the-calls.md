# Confirming agents' copies beside the calls

**Problem.** An agent that has written since the shard's last round evaluates a copy which only the store can vouch for. That is 30 to 46% of replies.
The call held one of the aggregator's 24 turns, and one of its merge's 8 places, while the store answered. With the store 70 ms away,
[a day's history took 378 s](../measurements/history-on-one-machine.md) and the aggregator used a third of a core.

| Option | Verdict |
|---|---|
| 256 turns | A prototype took 456 s to 50. But its simulated agents never queued, and live panes lose their protection. |
| Give up the turn, and keep the reply until it is confirmed | Argued. Each waiting reply keeps its memory and its place in the merge, so the round trip still binds. |
| Have agents evaluate exactly the cut | Argued. An agent keeps no versions of its samples. |
| Merge each reply at once, and release the merge when all are confirmed | Built first. The prototype took 456 s to 101. |
| **Give up the turn and the place, and keep the reply until it is confirmed** | **Chosen** later: see below. |

The figures and the wrong guesses are of the first design. The newest panes are always confirmed in their place.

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

## Why replies now wait aside

A sum cannot give a reply back. So one refused copy, or one confirmation that timed out, threw the merge away, and all of the shard's agents were called again, each confirmed in line.

| Option | Verdict |
|---|---|
| Only ask the store again after a timeout | Built too. It does not help a refusal. |
| Merge in groups of 16, and confirm each | Argued. A refusal still costs 16 calls, and sketches get one more tier of error. |
| **A reply gives up its place while it waits, and is merged once it is confirmed** | **Chosen.** The argument against the second option above held only because the reply kept its place. |

Three replies may wait for each place. They are charged to the node, and those of one merge take at most 1/32 of its budget. A further one keeps its place.
With 32 agents and one refusal or one timeout, each agent now has one call (`TestOneConfirmationThatFailsHasNoAgentCalledAgain`).

**Wrong guess.** At first a reply gave up its place, and its charge, when its call returned. Up to 64 then waited for the processor uncharged, where 16 had.
It was found from a rollout whose waits to merge were five times those of 0.5.0. Both now last until the reply is merged (`TestRepliesThatWaitForTheProcessorKeepTheirPlaces`).

**Cost.** A merge calls at most 64 agents while the store confirms nothing, where it called all. With the store 70 ms away that allows hundreds of replies a second. The change was not timed by itself.
