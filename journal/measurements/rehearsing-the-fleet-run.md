# Rehearsing the fleet's run

## The questions that need more machines

1. Does the script pass between machines: with certificates, Ceph on several of them, delays between regions and a real cut? And what do a
   thousand hosts with a thinned day cost each role in cores, disk and time? The full run is sized from that.
2. Is every acknowledged sample still there after Ceph's and the raw nodes' machines all lose power under load? One machine cannot drop what was not synced and go on sending.
3. Are the targets for 500 teams met with 1,000 agents, on cores that nothing else uses?
4. With fewer contributors asked at once, does an aggregator of 250 agents stay under its ceiling while that plan is built? And do the steps that have run only on one machine pass?

## The script

[The manual](../../docs/fleet-run.md) describes it. With 8 hosts on one machine it passed unattended, in 10 minutes.

| Choice | Why |
|---|---|
| One command a step, given to all machines | A timetable cannot know how long loading or a rollout takes. A conductor would need a server on each machine that runs what it is sent. |
| Each host's record says where its thinning ends | A time in the model would have to be fixed before the load, whose length is not known. |
| One route of each pod, and scrapes up to 30 s apart | A twentieth of the samples, with every pod and metric. Scrapes a minute apart would leave windows of a minute empty. |
| One owner installs most teams | Tried first: it installs all, and then hands them over. A list of over 1,000 queries is stored folded, so the teams' texts counted as new, and were built again. |

## Between machines

Each run had 1,000 agents on 4 machines, 20 to 70 ms from the centre, 4 aggregators, 2 raw nodes on a Ceph of 4 machines, and 2 or 4 engines. Each figure is of one run.
Traffic went through tunnels, and the machines' speeds differ by up to a factor of two.

| Commit | History | What happened |
|---|---|---|
| Before 7a34f05b | A day | 530 million samples loaded in under 3 minutes, and the bucket then had 7.2 GiB. Two engines with 24 GB of disk were refused the 50 panels. Apart from them, 125 full hosts with a full day, with all roles on 4 cores: loaded in 535 s, day graphs in 107 s, every step in 376 s. |
| eae95991 | A day | Day graphs took 210 s for a target of 120, and **half the steps were built after 9 minutes**, for 5. No machine was saturated, and 627 calls waited for their turn on one aggregator. `auto` planned the staged plan's own graphs, and built 26 summaries twice. |
| ef93574d | An hour | Graphs in 20 s, and every step in 39. p99 was 38 ms at 50 queries a second, and 146 ms at 2,500. None of 31,260 answers was wrong, with the data of 6,343 compared. Checking the teams' plan ran out of time while it measured. |
| 14b6cae8 | An hour | **The 50 panels were still staged after 8 minutes, on idle machines.** |
| 054cc966 | An hour | Graphs in 19 s, every step in 53, and a p99 of 34 ms. Then the teams' plan, below. |

**The stall.** The first guess was a change to the aggregators' queue, and was wrong. Engines were asleep in their pacing. Aggregators had begun to estimate a reply's packed size from earlier ones.
Blank history has a packed size and no other, so the ratio had no limit, and an engine reserved its link accordingly. It is now at most 1. Loopback is not paced, so no test on one machine could show it.

### Power cuts

All of Ceph's and the raw nodes' machines lost power within about a second, under 120,000 samples a second. No log got a gap, so no agent had to mend one.
Ceph writes most data past the page cache, and these cuts drop only that cache, so they say nothing of a disk's own.

| Copies | Meanwhile | Read back |
|---|---|---|
| 3 | Writes waited up to 49 s, of which Ceph took over 40 | All 433 million samples of 750 hosts, with none lost or changed. The audit of the other 250 ran out of time twice, and then kept no result. |
| 1 | All 6,060 queries came from summaries, at most 44 s behind | All 67 million samples of 1,000 hosts, with none lost or changed |

### 500 teams

**On default nodes the plan was not built.** Checking it took 73 s for a target of 30, and gave 19,598 queries from summaries, 301 from agents and 127 mixed. Installing took 2 minutes more.
With its 15,732 summaries staged, aggregators reached 2.7 GiB under a ceiling of 2.1, and spent their time collecting garbage. After 2 minutes three of four counted as down, the build was at 0%, and the lag was 63 s.
In one's heap, `Cache.claim` held 53% and `Summary.Partition` 33%, which may overlap, while 2,008 calls waited for a turn. A call claims its panes before it queues.

With ceilings of 7 GiB the aggregators stayed up, at 6.4 GiB, and built 5% in 100 s. So **the teams' latency, graphs of a week, an edit beside their plan and the cost of absent metrics were not measured at this size.**
With 8 hosts and 8 teams on an overloaded machine, edits were served in 1 to 2.4 s, `auto` took 30 s, and a pod that blew up was refused at 510,000 series and named.
There p99 was 13 ms, and 44 with edits, against the 50 panels' 7.6.

The 1,000 agents went on once that plan was aborted, with the 50 panels and those ceilings. None of that run's 9,139 answers was wrong, with the data of 2,580 compared, and its audit found nothing lost.

| Step | Result |
|---|---|
| An edit every 10 s | Served in 26, 60, 49, 37, 64 and 52 s, for a target of 60. p99 stayed at 33 ms. |
| A pod blows up | 400 at 510,000 series. Another pod was taken, and status named the first. |
| A region is cut off for 30 s | All 2,990 queries came from summaries, with a p99 of 28 ms. |
| `auto`, and an unfit query | No result: the step was given only 50 s. |

**No whole run has passed between machines.** `steady`, `absent`, `viewing`, `mixed`, `raw`, `engine` and `aggregators` have run only on one.
The report judges memory by the ceilings of the last `start`, so it does not show the overrun above.

## 200,000 hosts

    TERRACE_TEST_LONG=1 go test ./test/scale -v -agents 200000

Controllers and the store are real. Agents, engines and an aggregator for each 250 agents are played, so this says nothing of real engines with 1,600 shards.
Single runs on a busy machine. Five times the hosts would cost 25 times if anything grew with the square.

| | 40,000 | 200,000 |
|---|---|---|
| The store's processor time while the first half enrols | 37 s | 253 s |
| **The controllers' meanwhile** | 3.8 s | 59 s |
| **Bytes of catalog sent meanwhile** | 35 MB | 650 MB |
| Cores at rest: controllers; the store | 0.29; 0.22 | 1.3; 1.7 |
| `terrace status` | 0.27 s | 1.1 s |
| Installing the 50 panels | 3.5 s | 12.8 s |
| A controller's memory, at most | 272 MiB | 1.1 GiB |

Two rows are near the square, at 16 and 19 times. Every aggregator follows the whole catalog, which lists every node and shard, so each change costs their product. It is about a core while the fleet enrols.
A first try at 200,000, at a load of 300, found no new leader for minutes after the old one was paused, and timed out. That was not traced. The second, at a load of 60, passed.

## 500 teams again

816a3a5b asks 24 contributors at once for a staged merge, where it had asked 512. It ran once on the same layout, with an hour of history, for 12 minutes.

| Step | Result |
|---|---|
| The 50 panels | Graphs in 23 s, and every step in 68 s |
| `steady`, with its faults | All 6,000 answers came from summaries, with a p99 of 31 ms, at most 27 s behind. Their timing and claims were checked, and not their data. One region's acknowledgements had a p99 of 2.1 s in the last seconds. |
| The teams' plan | Checked in 86 s, and admitted in 223 s. After about 3 minutes it had 42% of its history, and engines timed out on 48 summaries. It was stopped there. |
| Aggregators meanwhile | At most 1.94 GiB under their ceiling of 2.06, none down, and a lag of 3.6 s. Their machines' load was about their 2 cores, and the agents' machines' was 30 to 90 on 4. |

So the overrun is gone, and the build is bound by processor time. At that rate a day of the teams' plan takes hours, and cannot be part of a run of 75 minutes.
