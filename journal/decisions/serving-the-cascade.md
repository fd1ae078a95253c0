# Serving 250,000 groups

## Problem

The system was designed against one group-by over 250,000 label combinations. With partitions it was still refused on one agent: the closest plan needed 13 MiB of 12, and 0.61 cores of 0.5.
The refusal was right, since such a plan had been measured at 0.8 cores ([budgets](budgets-beyond-memory.md)). So the work had to shrink before its price could.

The plan is the top 20 by rate over 5m, 1h and 24h, the count of pairs, and the 20 worst p99s, at steps of a minute. [Planning](../measurements/figures-of-the-parts.md#a-quarter-of-a-million-groups) has the final figures.
All here are single runs on a 32-core machine with a load of 25 to 400. They show what was wrong, and most changes were not timed by themselves.

## What was kept

| Change | Why, and what we saw |
|---|---|
| A scan leaps over runs | Each call for some partitions walked every key. An agent sorts series by labels, so 500 lanes are 500 runs, and whole pages can be left unread. Measuring counts the runs, so the planner takes the gain only where it exists. |
| Scans are priced by what fits | The model assumed four partitions in a call. About 23 of 64 fit, so there are three scans and not 16. Groups, hours of a window and decoding had been free, and now have a price. |
| A sketch of the whole window | `quantile_over_time_by` spans panes, so each request would rank all groups at every step. Now each pane has its window, and is ranked as it arrives. Every sample is repeated five or ten times, so only leaders may choose it. |
| History may use the generation's room | 12 MiB in place of 6, so the keys of a partition are made for twice as many panes. |
| The label stays at 256 partitions | It needed four values for each, so 500 lanes were hashed by whole groups from there. Finding partitions was then 24% of the agent's profile, and no request could read just one. |
| The pane at a whole minute is made once | Instant requests need steps of 30 s, which a second summary keeps for ten minutes. That was 15 panes a minute, ten of them together, taking 19 s. Taking a single pane from the finer summary leaves 10. |
| No memos for partitions | See below. |
| No table of groups for partitions | Each partition kept a slot for every group of the scan: 35% of the bytes allocated in `BenchmarkPartitions`. |
| From 100,000 groups, always split | Held whole, half an hour of one group took 12 ms. In 16 partitions it took 2. |

## Not chosen

| Option | Why |
|---|---|
| Steps of 30 s for the whole history | As cheap live, but twice the disk, and three times the build with its coarse pass. The planner still falls back on it. |
| Pull the finer summaries first | It would help instant requests and save no work. Not built. |
| Budget the largest partition, not the sum | True of the agent, where calls take turns, but the search adds loads up. Not built: the sum is 7 to 11 MiB of 12. |
| More room for the agent's collector | It is about 30% of the profile, at eight collections a second. That trades the host's memory for its time. Not tried. |

## What went wrong

- **The benchmark had memos turned off,** on the argument that so many series would have none. But a memo is named by its call's partitions, which differ each time, so each call tried to record one, without leaping.
  Half an hour of samples did not show it. With a day of them, a pane of `rate[24h]` took 12.5 s. Without memos it took 4 to 9.
- **An hour of a window was priced at 0.08 µs,** from a store written in order. The plan was then predicted at 0.29 cores, and took 0.43. At 0.25 µs it is predicted at 0.37 and admitted at 0.47.
  At 0.3 µs it no longer fits with a second grid for every panel, since the model still charges for the shared pane twice.
- **An agent reported 52 MiB of 48.** It added up the last call of every summary, though each had had the whole room in turn and was gone. With only the last such call, the same plan reports 24.
- **One heavy agent was priced as 40,000.** Its memory outweighed every preference, and on the default fleet the p99s lost their leaders. Cost now takes the mean agent's memory. Budgets still take the worst.
- **Two measurements of the same data gave different plans,** since 16 and 64 partitions cost nearly the same, and the first summaries took the room of the rest. A partition of over an eighth of the room now costs more.
  These preferences raised the search's worst small case from 1.9% above the best to 7%.
- **A value 7% off** was the test's own writer, which stopped at the first failed request.
- **Under a load of 400,** before the shared pane, 140 of 900 requests were refused for lag. Three quarters of an agent's time is slack, and no more.

## Choosing the label

With a declared size and no data, all labels were taken to have equally many values, so `route` won over `service` by its place in the alphabet.
Labels that requests filter on now come first. Among them the measured counts decide, scaled up to the declared size, and with none a name such as `service` does.

## Not done

- A day's history on one agent was not built to its end. Four hours of the sums took 7 minutes. A pane of the p99s takes 1.4 to 2 s, and of a 5m rate 0.13 to 0.19. No budget limits a build.
- Aggregators and engines are priced by bytes, and not by groups: 0.013 and 0.014 cores, where they took 0.16 and 0.35. They have 1 and 2 to give.
- The number of partitions ignores the read of one group. Six hours of one pair's p99 took 65 ms in four partitions.
- How much of a summary its commonest value has is not measured. One lane with over 100,000 groups would be admitted, outgrow its partition, and be planned again (argued).
- History that is loaded series by series leaves about four segments for each hour, which a long window must all walk.
