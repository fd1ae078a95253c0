# A day's rollout, timed

These are runs of [the row `fleet`](../../test/fleet/compare/README.md#the-fleet-in-small) on a quiet 32-core machine, an AMD EPYC. It has 4,480 agents, 20 aggregators on 16 cores, and 12 engines.
[The fleet in small](the-fleet-in-small.md) has the figures of release 0.5.0, and says how the limits are counted. The machine's host had other tenants. Every run is listed, and times are in seconds.

## The first pass, with no slow agent

    go run ./test/fleet/compare run fleet --rounds 1 --seed N --terrace PATH --first-pass --slow 0

Release 0.5.0 (5524e0d2) and 99179db6 ran in turn.

| Seed | Binary | Day graphs | Agents' limit | The slower region's | Aggregators' | Calls to an agent | Aggregators' core-s | A live total's p99, ms |
|---|---|---|---|---|---|---|---|---|
| 11 | 0.5.0 | 107 | 89 | 105 | 75 | 28 | 1,193 | 270 |
| 11 | 99179db6 | 60 | 48 | 57 | 43 | 25 | 691 | 178 |
| 12 | 0.5.0 | 86 | 71 | 84 | 57 | 25 | 916 | 246 |
| 12 | 99179db6 | 63 | 49 | 59 | 45 | 26 | 720 | 189 |
| 13 | 0.5.0 | 90 | 75 | 88 | 57 | 31 | 916 | 193 |
| 13 | 99179db6 | 61 | 48 | 57 | 43 | 25 | 685 | 102 |

The median fell from 90 to 61 s. In the first run the machine waited 54 core-s for its host, against 2 to 11 in the others, and 99 merges had no root. No other run had such a merge, and none had a stand-in.

**The whole gain here is cheaper work.** Both binaries end within 4 s of the slower region's limit. The agents' work fell by a third, and not by the half of their own benchmark. The aggregators' fell by a quarter, which includes the live work of a shorter pass.

## Whole rollouts, with 3 slow agents

    go run ./test/fleet/compare run fleet --rounds 1 --seed N --terrace PATH

These are of eb6cbbca. Day graphs took 60 and 61 s, where one run of 0.5.0 took 352. Every step took 321 and 329 s. One run of 0.5.0 took 486 with no slow agent, and failed its check. None was made with them.

The limit is the largest of the agents' cores, the aggregators' and the link. Half, 90% and last are of agents, from the start of the phase. Aggregators and engines ended within 3 s of the last agent.

| Phase | Seed | Took | Limit | Agents' cores | Aggregators' | Link | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| First pass | 21 | 60 | 47 | 47 | 45 | 1 | 48 | 56 | 57 | The slower region, whose cores alone need 56 s |
| First pass | 22 | 61 | 49 | 49 | 44 | 1 | 48 | 58 | 59 | The same, 58 s |
| Second pass | 21 | 261 | 196 | 196 | 191 | 7 | 214 | 255 | 258 | The same, 230 s. The rest is not explained. |
| Second pass | 22 | 268 | 203 | 203 | 194 | 6 | 222 | 264 | 266 | The same, 238 s |
| First pass, beside dashboards | 20 | 67 | 51 | 51 | 50 | 1 | 53 | 63 | 64 | The same, 60 s |

Computing is a share of the whole phase, and includes sending. The rig does not measure waits for disks.

| Phase | Seed | Agents computing | Aggregators computing | Calls to an agent | Merges with no root | Stand-ins | Calls given up |
|---|---|---|---|---|---|---|---|
| First pass | 21 | 78% | 75% | 25 | 0 | 75 | 0 |
| First pass | 22 | 80% | 72% | 25 | 0 | 75 | 0 |
| Second pass | 21 | 75% | 73% | 95 | 0 | 859 | 2,100 |
| Second pass | 22 | 76% | 72% | 95 | 0 | 285 | 0 |
| First pass, beside dashboards | 20 | 76% | 75% | 25 | 0 | 75 | 0 |

Three slow agents account for 75 and 285 stand-ins, one for each call. Seed 21 had 574 more, and gave up 2,100 calls to sound agents. The cause is not known. That pass was no slower.

| Thousands of seconds | Seed | Agents' replies | Of that, for agents' cores | Of that, for the rig | A turn to call | A turn to merge | Room | Merging itself |
|---|---|---|---|---|---|---|---|---|
| First pass | 21 | 73 | 58 | 0.8 | 1.0 | 15 | 0.1 | 0.8 |
| First pass | 22 | 76 | 60 | 2.0 | 0.9 | 13 | 0.1 | 0.8 |
| Second pass | 21 | 328 | 268 | 1.6 | 33 | 54 | 0.4 | 3.4 |
| Second pass | 22 | 348 | 284 | 1.1 | 31 | 48 | 0.4 | 3.3 |
| First pass, beside dashboards | 20 | 75 | 61 | 1.7 | 3.5 | 20 | 0.0 | 0.8 |

Over both passes a real agent took 2.5 and 2.6 core-s, and all aggregators 3,783 and 3,819. A live total that was asked meanwhile had a p50 of 5 ms, and a p99 of 523 and 840 ms.

## Beside dashboards

    go run ./test/fleet/compare run fleet --rounds 1 --seed 20 --terrace PATH --rollouts busy --first-pass

This is one run of eb6cbbca, with 3 slow agents. It took 582 s in all, and the machine waited 248 core-s for its host.

| Dashboards | Queries | p50, ms | p99, ms | Lag, s |
|---|---|---|---|---|
| Usual | 1,163 | 3.2 | 39 | 20 |
| During the first pass | 1,492 | 7.6 | 354 | 22 |
| Day graphs alone, as the second pass begins | 223 | 10.3 | 231 | 18 |

**The p99 is 9 times the usual, which misses the target of 1.5.** The engines and the client share 16 cores with the rig's agents, and 12.3 of those were in use. How much of the delay that causes was not measured. There is no such run of 0.5.0.

## Each change by itself

    go run ./test/fleet/compare run fleet --rounds 1 --seed N --terrace PATH --first-pass --regions 2 --aggregators 2

This is the small form: 896 agents and 4 aggregators, with 3 slow agents. Four rigs ran side by side, on 8 cores each. The first four rows ran together, in turn with the last four.
Each cell has seeds 31, 32 and 33. From 99f4d25e on, each commit has those above it.

| Commit | What it adds | Day graphs | Agents' limit | Half of the agents done | Aggregators' core-s | Stand-ins |
|---|---|---|---|---|---|---|
| 5524e0d2, no slow agent | | 83, 83, 86 | 73, 72, 76 | 70, 66, 74 | 172, 175, 181 | 0, 0, 0 |
| 5524e0d2 | | 348, 373, stopped | 76, 70 | 252, 190 | 289, 293 | 88, 90 |
| 99f4d25e | History yields only to work | 349, 409, stopped | 75, 74 | 248, 263 | 286, 301 | 90, 64 |
| b22c6828 | Shards build ahead | 312, 394, stopped | 73, 72 | 57, 68 | 275, 300 | 75, 54 |
| b6e0e9c7 | Stragglers are raced | 138, 95, 97 | 100, 82, 84 | 92, 76, 78 | 247, 198, 199 | 211, 75, 80 |
| 8c35b1f2 | A merge fails by the shard | 116, 96, 95 | 96, 82, 82 | 95, 76, 77 | 247, 196, 199 | 294, 213, 78 |
| d686ca55 | Merges read the code | 116, 96, 98 | 97, 84, 84 | 86, 77, 77 | 228, 186, 192 | 280, 75, 181 |
| 3ddcb5e5 | Cheaper agents, and all the rest | 64, 66, 68 | 51, 54, 54 | 49, 50, 51 | 146, 152, 159 | 75, 75, 79 |

Three runs were stopped unfinished after 3 minutes, when the time for measuring ended. During seed 31 of the last four rows the machine waited 430 core-s for its host, and otherwise 8 to 68.
The 21 runs that ended had no wrong answer. In five of them most values of the panels were left out of the check, for calls that were given up. One run of 0.5.0 with no slow agent had 34 merges with no root.

| Change | Its gain here |
|---|---|
| History yields only to work | None. |
| Shards build ahead | None that two runs can show for the pass. Half of the agents are done three to four times as soon, but the pass still waits for the slow ones. |
| Stragglers are raced | The largest: from 312 to 394 s, to 95 to 138. It was not timed without building ahead. |
| A merge fails by the shard | None. No merge lacked a root before it either. |
| Merges read the code | None in time, since agents bind. The aggregators' core-seconds fall by 4 to 8%. |
| Cheaper agents, and all the rest | From a median of 98 s to 66. The agents' limit falls by 36% in the two quieter rounds. The aggregators' core-seconds fall by 18% in them, partly as the pass is shorter. |

The agents' limit rises from about 73 to 83 s at b6e0e9c7. The two groups ran apart, and the second kept the machine busier. So this does not tell whether that commit costs agents more.

Sound agents were raced too. Six of the nine runs from b6e0e9c7 to d686ca55 gave up calls to them, at most 208. The three runs of 3ddcb5e5 gave up none.

## What was checked

No answer was wrong or failed in any run at full size. The checker leaves out the values that a stand-in may have given, and that was much in some runs.

| Runs | Values compared of the live total, meanwhile | Of the panels |
|---|---|---|
| Seeds 11 to 13, 0.5.0 | 584 of 584 answers | 537 of 561 |
| Seeds 11 to 13, 99179db6 | 285 of 419, and none for seed 13 | 537 of 561 |
| Seed 21 | None of 660 | 107 of 207 |
| Seed 22 | None of 662 | 188 of 208 |
| Seed 20 | Not asked | 2,650 of 2,878 |

Seeds 13 and 22 had no call given up within a pass. Why their live totals were left out was not traced.

## What the rig cannot show

- A merger has 10 shards and not 89, and the panes in an engine are about a twentieth of the fleet's. So merges seldom lack room or a root, as they did on the fleet.
- All aggregators are equally fast, and there are no tunnels to cost kernel time. Agents bind here, and aggregators are thought to bind on the fleet.
- A stand-in for a simulated agent gives blank panes, at almost no cost. A real one reads the store.
- None of these times is a forecast for the fleet.

## What stands in the way

- **The agents' cores.** Each pass takes 1.2 to 1.3 times its limit. The first ends within 4 s of what the slower region's agents need, and the second within 31.
- **The aggregators' cores, next.** Their limit is within about a tenth of the agents'. So cheaper agents alone would gain little.
- **Queries are slow during a rollout,** at p99.
