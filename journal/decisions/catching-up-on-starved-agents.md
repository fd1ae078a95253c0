# Catching up on agents that are short of cores

## Problem

[No deadline discarded work](a-deadline-discards-no-work.md) any more, but the script of [30.5](../bugs/overload/repairs-timed-out-and-began-again.md) had never passed.
In it 250 agents share half a core, and all send 15 minutes of late samples. An hour's graph must be fresh and whole from summaries within 540 s.

With three cores to itself, it passed before any change below. The earlier failures were on a machine that took up to half of the agents' time. It still took 389 s, most of them with late live panes, so the time was traced.

## Where the agents' time goes

At rest they use 0.3 of a core, which leaves 0.2. A log of each call gave the work that must be done once: 7 core-s for the first live panes, 8 for the repairs, and by a profile 2 for a flush.
So the limit is about 90 s. This is `perf` on 25 agents over the first 240 s, before the third change:

| Part | Share |
|---|---|
| Go's monitor thread, which wakes in each process for as long as that has work waiting | 25% |
| Writes | 14% |
| Making memos | 13% |
| Other evaluation | 12% |
| Collecting garbage | 12% |
| Making and refreshing sheets | 10% |
| Transport, scheduling, flushes and the rest | 14% |

Repairs are cheap, and wait for live panes. Those stay late because of three loops:

1. Starved agents take their writes late, so each pull has 100 to 170 s of stale panes for every host.
2. While all 250 have work waiting, a quarter of their time goes to the monitor thread.
3. An agent needs new memos and sheets after a backlog. In the first minute stand-ins won 8 or 9 races in 10, and the agent then dropped what it had half made, or even finished.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| A class waits to the end for another's call, if the agent has said that this is quick | After 500 ms each class made its own call, so slowness tripled the calls. | Live calls in 389 s: 16,534 to 7,346. Once panes are fresh, 750 in 30 s, which is the least. No gain in time. |
| A lane that catches up takes the oldest 45 s beside the newest pane | With pulls of 10 to 15 s it always lacked the newest, took nothing else, and never counted as overloaded. The rest aged into repairs a few seconds at a time. | In a test, 22 repairs to none. The script's lanes are slower, and seldom meet this. |
| A live call that is cancelled finishes the memo or the sheet that it has begun | The third loop | Memos: about 16 core-s by the profile, to 6.2 by the log. |

## Runs

The scene had its own cores, on a machine that was otherwise busy. Times are in steps of 30 s. Later rows also have other work of this release, such as cheaper evaluation.

| Build | Newest pane under 60 s behind from | Passed at | Calls for repairs |
|---|---|---|---|
| Before, stopped early | 210 s | | |
| With [stragglers' races](stragglers-are-raced.md) | 180 s | 389 s | 5,187 |
| And the first two changes, twice | 300 and 330 s | 389 and 389 s | 2,499 and 2,991 |
| And the third | 180 s | 299 s | 2,746 |
| Final, three runs in a row | 150, 180 and 210 s | 239, 329 and 419 s | 2,747, 2,749 and 3,123 |

The control, with no late samples, passed at 89 s. The script passes only after 24 s of fresh graphs, so the final runs take 2.5 to 4.5 times the limit. In the third, panes were up to 70 s behind again from 270 to 360 s. That is when all agents flush their heads, five minutes after their start.
The two runs of the third row had late panes for longer than those before, and why is not known. Both were profiled, which the others were not.

**Why repairs had several times the estimated calls.** The least is one for each strand, or 2,750. In the run with 5,187 the backlog lay across a full hour, and so in two swaths of each strand. No pane was asked for twice.
The earlier runs with up to 15,000 had skipped panes that aged into repairs.

## Not built

| Option | Verdict |
|---|---|
| One repair for all strands and swaths | By arithmetic it saves about 3 core-s of 150. |
| Flush a head that has many late samples | Reading such a head was 18% of a profile. But these samples fall between older ones, and a sender's real backlog comes in order. |
| Call fewer agents at once while a shard is slow | It would end the second loop. Agents that share no core would only be later. |
| Keep the agent's reply of a merge that fails | If one agent and its stand-in both fail, the others are still asked again. |

**Wrong guess.** Halving the calls was expected to shorten the late phase. A further call for the same time is answered from the agent's round, and costs little.

**Cost.** If a quick class turns slow, the others wait once for its call, or for their stand-ins. An agent may work on for a call that has ended, for as long as one memo or sheet takes.
While a lane catches up, the newest minute's holes are filled last, and the agent evaluates all times between the two ends.
