# The fleet in small: where release 0.5.0's rollout spends its time

Two rehearsals on one machine showed none of [the fleet's bottlenecks](where-the-fleets-time-goes.md). Their simulated agents had blank panes, were never slow, and served any number of calls.
The row `fleet` of `test/fleet/compare` has panes of real size, and the fleet's ratios of cores. [Its README](../../test/fleet/compare/README.md#the-fleet-in-small) has the method and the fields.

    go run ./test/fleet/compare run fleet --rounds 1 --seed 1 --terrace PATH --slow 0

The figures are of 5524e0d2, on 32 cores of an AMD EPYC that ran nothing else: 4,480 agents, 20 aggregators on 16 cores, and 12 engines.
Each row is one run. The machine's host had other tenants, and the same work of agents took from 69 to 92 s. So a difference of under a quarter means little.

## Before

Times are seconds from the start of the phase. Half, 90% and last are of agents. Aggregators and engines ended within seconds of the last agent, except beside slow agents, where they took 32 s more.

| Phase | Took | Limit | Agents' cores | Aggregators' | Link | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| First pass, no slow agent | 111 | 92 | 92 | 70 | 1 | 90 | 109 | 109 | The slower region, whose cores alone need 108 s |
| The same again | 109 | 91 | 91 | 71 | 1 | 92 | 107 | 108 | The same |
| Its second pass | 377 | 295 | 295 | 260 | 6 | 371 | 372 | 375 | No tail, since each swath waits for all shards. The slower region needs 348 s. |
| First pass, 0.4 of a core for an aggregator | 96 | 88 | 69 | 88 | 1 | 84 | 89 | 94 | Aggregators were full for the first minute. |
| **First pass, 3 slow agents** | **352** | 106 | 87 | 106 | 1 | 258 | 259 | 320 | Waiting for three shards |

The last row's 106 s has the live work of 352 s in it. The work of the pass itself is the 70 s of the first row, so the pass took four times its true limit of 87.

| Phase | Agents computing | Aggregators computing | Calls to an agent | Merges with no root |
|---|---|---|---|---|
| First pass, no slow agent | 83%, and 100% for the first minute | 63% | 28 | 0 |
| Its second pass | 78% | 69% | 104 | 0 |
| First pass, 0.4 of a core | 72% | 92% | 28 | 0 |
| First pass, 3 slow agents | 25%, and mostly under 5% after 90 s | 30%, and 12 to 21% after 120 s | 30 | 0 |

Computing includes sending, which the rig does not measure apart. Nor does it measure waits for disks. The aggregators' calls waited as follows. Waits overlap, so the sums compare only with each other.

| Thousands of seconds | Agents' replies | Of that, for agents' cores | Of that, for the rig | A turn to call | A turn to merge | Room | Merging itself |
|---|---|---|---|---|---|---|---|
| First pass, no slow agent | 155 | 139 | 2.2 | 1.7 | 11 | 0.0 | 0.7 |
| Second pass | 457 | 382 | 2.1 | 35 | 31 | 0.0 | 3.2 |
| First pass, 0.4 of a core | 66 | 52 | 0.2 | 1.1 | 75 | 0.0 | 2.2 |
| First pass, 3 slow agents | 114 | 94 | 2.1 | 1.3 | 16 | 0.1 | 1.0 |

## While the code was changed

These first passes are of commits in the middle of the work, one run each. Each has several changes at once.

| Commit | Slow agents | Cores of an aggregator | Took | Agents' limit | Aggregators' | Stand-ins |
|---|---|---|---|---|---|---|
| 3529c1bd | 0 | 0.8 | 87 | 71 | 52 | 185 |
| 3529c1bd | 3 | 0.8 | 84 | 67 | 51 | 78 |
| cee3cfc7 | 3 | 0.4 | 94 | 54 | 89 | 75 |

The first failed its check, by the stand-ins that the last section describes. The last waited 394,000 s for turns to merge, where 0.5.0 waited 75,000. That showed that replies had lost their bound while they waited.

## What the rig shows, and what it does not

**Three slow agents in 4,480 make the first pass three times as long.** Each holds one of its shard's three places for 30 s in every swath, and engines name no more swaths until those land. The review of 0.5.0 had inferred this.

**Without them, 0.5.0 is within a quarter of its limit here.** The review expected waits behind the largest strand, and roots that fail. Neither showed, so this rig cannot say whether they are fixed.
The likely cause is size. The fullest engine takes 43 MB in the first pass, where the fleet's took 900, so no merge lacks room. The pass has 28 calls, where the fleet's had 65.
And all aggregators are equally fast, where the fleet's machines differed by a factor of two.

## The fleet's limit, counted again

| For one host's first pass | Here, core-seconds | For 40,000 hosts | On the fleet's cores | The earlier count |
|---|---|---|---|---|
| Its agent | 0.50 to 0.66 | 20,000 to 27,000 | 65 to 87 s on 307 | 170 s |
| Aggregators, with their live work | 0.16 to 0.25 | 6,300 to 10,000 | 49 to 79 s on 128 | 235 to 320 s |

The agents' figure leaves out the quarter that the slower region adds. A reply's size agrees with the fleet's: 8.1 MB a host here, and about 9.6 by the machines' counters there.

These are floors for the fleet, and not forecasts. Its agents took 1.3 core-s in the rehearsal, which is twice as long or more. Its aggregators spent nearly half of their busy time in the kernel, on tunnels that the rig lacks.
With both factors, the aggregators' 49 to 79 s become about 190 to 300 s. That is inferred and not measured. It agrees with the review's 235 to 320 s, and its finding that aggregators bind there, though agents bind here. `--aggregator-cores 0.4` gives that balance.

The second pass costs an agent 2.1 core-s here, and aggregators 0.9 for each host.

## What was tried, and wrong guesses

- **Real samples for every simulated host** would make every stand-in right. That is 1.7 billion samples, or four minutes at the 7 million a second at which the originals load. It was not built.
- **Originals in the cluster itself** would evaluate each swath twice, and their processor time would mix the two. They have a cluster of their own.
- **We meant to call the originals at their ports.** Only a link reaches an agent's methods, so the rig announces itself to their store as an aggregator.
- **Copies with the original's name** would leave every `topk` undecided, since two series may not have the same labels. The name is replaced in the reply's bytes.
- **A copy's writes at the clock's time gave wrong answers.** An aggregator takes a pane for blank if the source has no record within its reach. Copies now write ahead of the clock, and late agents are blank.
- **We guessed that copies would seldom be stood in for.** Once aggregators raced stragglers, 130 of 183 answers were wrong in one run. The checker now leaves out the panes of calls that were given up.
  The run of 0.5.0 that has the second pass above still failed its check. A live total lacked 5 hosts, beside 6 stand-ins and no cancelled call, and 78 of 1,182 answers were rejected. Failed calls have been counted too since then, but it is not known that they were the cause.
