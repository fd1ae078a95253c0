# Plans share a measurement

## Problem

500 teams' dashboards have 39,529 candidate summaries, of which an agent is asked about 2,330. That takes it 0.2 s, and its request has 600 KB.
Where 114 agents share a core, a measurement takes 25 s or more. It was given 15 s, and then begun again with 45.

A check, the install's admission, the test of whether its fold fits, and the fold each measured and planned by themselves. A plan takes 14 core-seconds.
A small edit measured twice, and each time an agent read all its series, for 14 ms.

## Options

| Option | Verdict |
|---|---|
| Use a measurement that began after the request arrived | Built first. It is as good as a new one, but no install could use its check's. |
| Keep sizes for a fixed time | On a small cluster, someone who mends their data and tries again would be refused on old sizes, to save milliseconds. |
| **Keep them for four times as long as the measurement took** | **Chosen.** A plan measures only the candidates that lack such a size. One that left out an agent is not kept. |
| Measure for all waiting installs at once | Not built. Installs are admitted one at a time, and each team's candidates are mostly its own. |

A size that is too small is caught as growth is, by the caps at run time.

## The other changes

- The time allowed grows with the candidates: 74 s for those 39,529. An agent keeps its turn for longer too, so that the agents of one machine do not all measure at once.
- An install that brings over 512 needs, and most of all, is planned once as the large plan. Its fold would follow at once anyway.
- An agent counts only the series of the metrics that it is asked about.

## Result

On 125 hosts the teams' install was staged 36 s after it began. Before, its admission alone took over 80 s, and its fold was planned afterwards. That run was more loaded, so the gain is mostly by count: one plan and one measurement for two or three of each.
Six edits were admitted in 0.4 to 1.1 s, and served in 2.4 to 4.0 s.

## 500 owners

An edit is admitted if the large plan's use and those of all unfolded installs add up to less than the room. Teams share summaries, so that sum is far too high.
Once it passed the room, each install planned everything, for up to 30 s, until the next fold was staged. The leader now counts from the last such plan.

On 30 hosts and four cores, with four installs at a time, one run each:

| | Installs |
|---|---|
| Counting from the large plan | 425 in 9 minutes, and then stopped. Twice there were under 5 in a minute. |
| Counting from the last plan of everything | 500 in 7.5 minutes. All were served after 14 minutes, and all 633 answers were right. |

The rest of the time is the cores', which build a fold and a small plan all along. Each install still calls every agent that has a metric which it reads.
