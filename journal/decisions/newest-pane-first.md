# After an outage, the newest pane comes first (25.1, 5.11)

## The problem

[Keeping fallbacks off the raw nodes](fallbacks-yield-to-live-panes.md) ended the collapse, but dashboards were still late for
about 85 s after the bucket returned. The raw nodes' core stayed full all that time, and aggregators logged 813 times that they were standing in for healthy agents.

- An agent whose write timed out lacks a record that the store has. It says that it is not ready, and was then marked silent.
- It fetched that record at the priority of repairs, behind the live stand-ins that replaced it. Agents logged 98 failed fetches.
- A live lane asked for the last three minutes at once, and published nothing until every shard had answered.

## The changes

1. An agent's fetch of samples from the last 20 minutes is urgent. One such read ends the need for many by stand-ins.
2. A reply of "not ready" counts as life.
3. A live lane with a backlog pulls the newest panes alone, and then 45 s at a time. A summary's older panes wait while its newest is late.
4. Landings are kept back to the `as_of` of the oldest stale pane.

A prototype cut every long pull. Here only overdue panes count: a late host makes three minutes stale in each round, and if rounds
follow one another without a gap, a lane picks only once for each. Its older panes would then have starved.
The prototype also made the first 40 minutes of an emptied agent's refill urgent. That was left out, since it did not help those agents.

The fourth change was not planned. With dated answers, 44 of 18,926 requests were still refused, all of them five-minute graphs of two summaries.
The first guess was that remote panes had been replaced in mid-read, but the refusals were too quick for that. The first round after the
outage had marked panes stale with an `as_of` of four minutes ago, and at once forgot all landings older than two. Nothing then showed that two
summaries' panes came from one pull, so every stale step counted as torn. A very late sample does the same, which was part of 5.11.

## Measured

200 agents in four regions on MinIO, with 65 minutes of history and 50 queries a second, all for drawing. The raw nodes, the aggregators and the
agents had one core for each role, and the engines shared one with the clients. The bucket was down for 200 s.
The script then asks 30 times for a fresh answer from summaries, from 120 to 150 s after its return. Each row is one run, on a machine that had other work.

| Build | The fleet's rate is fresh after | Every panel is | Fresh probes | Refused, of 18,926 | p99 of all | p99 in the worst 20 s |
|---|---|---|---|---|---|---|
| 9233657a, before any change | Not in 150 s | Not in 180 s | 0 of 30 | About 6,000 | Not taken | Not taken |
| Dated answers, and fallbacks that yield | 75 to 90 s | 120 s | 30 of 30 | 44 | 187 ms | 1,141 ms |
| With the four changes, and any fetch that reaches the last 20 minutes urgent | 30 to 45 s | 100 s | 30 of 30 | 0 | 780 ms | 2,131 ms |
| 7d0151b8, as built | About 30 s | 80 s | 30 of 30 | 0 | 235 ms | 750 ms |

The first row is worse than it need be: a compiler shared its four cores for part of the recovery. Its refusals are the answers that were not
right, less those with a warning. An earlier run of unchanged code scored 0 of 30, and another 25. The last two rows ran beside a full test suite.
While the bucket was down, p99 was under 40 ms in each of the last three rows, where old graphs had taken 2.5 s at the median.

The checker judged the claims of every answer. In the last run it also compared the values of 1,791, and none was wrong.

## Not done

- The four changes were not measured apart. The prototype of the first two alone gave 60 to 75 s.
- The agents' core is now the limit. It is full for 60 to 90 s, since the backlog is 200 s of their usual work. Long windows compete with short ones for it.
- In the third row, the slow answers were of two kinds. In the first seconds after the return, fallbacks take long to be refused. Probably they are granted
  and queue until the first stand-in reads the store. And a graph with a hole is [evaluated whole at each refresh](dated-answers.md#what-it-does-not-do). Rendering each held stretch in parts should end the second.
- A failed call still starts a stand-in at once, whatever the agent's state.
- Emptied agents, a region's return, and the other failures of the study were not run. The simulation still gives work no cost.

## The slow answers after the return

The guesses above were half right. Listing each request of over 200 ms, with its time and its warnings, showed three causes. Wide graphs with a hole were a handful of the 155.

| When | Cause | Change |
|---|---|---|
| 2.5 to 5 s after the return | The store answered its probe, so every request asked it. It was so busy that a refusal took a second. | The end of a silence counts as a refusal. |
| Every 20 s after that | The remembered refusal ran out, and all requests asked until the next came. | One request finds out, and the others go on expecting it. |
| Throughout, for graphs with a filter | To count `sources_behind`, each asked the store which late hosts had its series, and waited up to 500 ms. After an outage nearly all hosts are late. | While the raw nodes refuse queries, those hosts simply count. |

The last was first tied to the engine's own lateness. That ends when the newest pane is in, a minute before the hole is filled, and the slow answers came back at 50 s.

The same scene as above, with other work on the machine's other cores. The rows are in the order of the runs, and each is one run. No request was refused in any.

| Build | p99 in the 80 s after the return | p99 in the worst 10 s | The last dated answer |
|---|---|---|---|
| f0282378, before | 829 ms | 1,325 ms | 87 s |
| 1ff87c53, tied to the engine's lateness | 354 ms | 597 ms | 92 s |
| As built | 104 ms | 292 ms | 118 s |
| f0282378 again | 473 ms | 951 ms | 79 s |
| 2ea95a49, as built | 31 ms | 515 ms | 32 s |

The time until the last dated answer follows the agents' core, and varies too much to say whether these changes move it. The later builds also have other changes.
In the last run the worst 10 s were those in which the raw nodes granted fallbacks again, just before the last hole was filled. These runs did not check the answers' values.

## A deadlock that it brought

History first waited for the newest pane of any summary that lacked it. On a drop-down's grid of ten minutes, that pane is mostly older than the three minutes of the live lane,
so only history brings it. If the hour before it landed first, history waited for itself until the next grid time. Four of the history checker's clusters, all begun within 40 s,
stood at "50% done" for three minutes. History now waits only for a pane that is live.

Two first tries at a test passed without the fix, because the planner gave their query a grid of 30 s.
`TestASummaryWithLongStepsIsBuiltThoughItsOlderPanesComeFirst` uses a drop-down, and failed with the same message in 2 of 3 runs.
