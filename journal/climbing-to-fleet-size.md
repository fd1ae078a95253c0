# What broke on the way to fleet size

The aim was 1,000 agents on one machine, then 4,000 on several, then 40,000. The first ran. The second was tried four times
and never became healthy, so the measured size on separate machines is 2,000. The third was not attempted.
[docs/scale.md](../docs/scale.md) has the figures. No answer was checked during the failed tries.

## Found by arithmetic and profile, at 1,000 agents

| Problem | Change | Measured? |
|---|---|---|
| An engine fetched history from 8 shards at a time, to bound its memory. At 320 shards the other 312 would sit idle, and a day would take about an hour. | All shards first evaluate into their aggregators' caches, and say how large the result is. The engine then fetches as many at once as fit. | No. It is in use at 28 shards. |
| Merging took 0.013 cores at 8 shards, so about 0.5 at 320, all in one burst after each grid time. | Merges take at most half of the cores. | No. |
| With two copies of each summary on 12 engines, an agent would be called up to six times for each class in each round. | The first engine to ask for a class has the aggregator fetch all of it. | No. |

## 4,000 agents

Each try had 1,000 agents on each of four 8-core virtual machines, mutual TLS, and Cortex 20 to 70 ms away.

**1. A storm of handshakes.** Fourteen aggregators had half a core each, and Cortex had 4 machines. Within four minutes `as_of` was 49 s
behind, and then engines found aggregators silent. One machine of aggregators had opened 14,581 connections and held 5,029, for
about 570 agents. Over HTTP/1.1 each concurrent call needs its own connection, a slow call's ping needs another, and a cancelled call
closes its own. At 3 ms a handshake, being slow made the aggregator slower.
*Change:* one HTTP/2 connection to each peer. That machine then held 780.

**2. Cortex collapsed.** It served more reads than writes, at 7.4 of 8 cores, and pushes took 3 s. An agent gave a write up after 3 s.
It then read, wrote and read back the batch, and once the samples were a minute old the sender's retry did the same.
So one slow write became three writes and four reads.
*Change:* an attempt on such a store gets 20 s. Cortex also went to 8 machines at the same time, so the two effects cannot be told apart.
Pushes then took 0.1 s.

**3. Stand-ins fed on themselves.** 100 to 1,460 agents were late although none had stopped. An agent that missed one round had all
its panes queued for a stand-in, and the queue stayed after the agent was back. Stand-ins took the aggregator's core, and it missed more agents.
*Changes:* an agent is asked for panes even if it missed the round, and again every 2 s while its stand-in waits. Calls to agents are paced.
Aggregators got a whole core each.

**4. The agents' machines saturated.** With those changes, 350 to 870 agents were still late. Each machine had over 1,000 runnable
processes for 10 s and more at a time, as all its agents evaluated the same missed panes. TCP connections timed out. A real host
runs one agent, so this much is the rig's doing, and at 500 agents a machine none was late.
But it shows what is still missing: **a timeout treats a slow agent as a silent one**, throws its work away, and asks again.
Under overload nothing sheds load, so the cluster does not recover by itself. That must be mended before a larger size is tried.

## Wrong guesses

- *Packets were being lost in the burst after each grid time.* Retransmissions were 0.5% of segments. But no interface had
  dropped more than 3 packets, and there were 15 TCP timeouts in all. They were probes after delay, and the delay was CPU.
  The pacing was written on this guess. It stays because it also spreads the work, and its effect was not measured alone.
- *1,000 agents fit on 8 cores, since each takes 0.2% of one.* The mean does. They all wake at the same instant, and catching up costs many panes at once.
- *Cortex needs 18 cores for 500,000 samples a second.* That leaves out creating 6 million series, and the reads that Terrace makes: at enrolment, for late samples, and for stand-ins.

## For the next try

- Keep to 500 agents for 8 cores, a whole core for each aggregator, and one 8-core Cortex machine for each 500 agents while hosts enrol.
- Enrol hosts a few dozen a second, and install the plan afterwards.
- Let a slow agent finish: keep a live call for as long as the agent answers pings, and back the rounds off when many are slow.
- History that no shard has any samples in still costs each agent one call for each hour and class. With two minutes of data, a generation still took 87 s to become active.
