**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# What broke on the way to fleet size

The aim was 1,000 agents on one machine, then 4,000 on several, then 40,000. The second step failed four times, was mended, and then
showed one more fault. The third ran once, for 35 minutes, and showed three. [Another entry](../measurements/earlier-fleet-figures.md) has the figures.

## Found by arithmetic and profile, at 1,000 agents

| Problem | Change | Measured? |
|---|---|---|
| An engine fetched history from 8 shards at a time, to bound its memory. At 320 shards the other 312 would sit idle, and a day would take about an hour. | All shards first evaluate into their aggregators' caches, and say how large the result is. The engine then fetches as many at once as fit. | No. It is in use at 28 shards. |
| Merging took 0.013 cores at 8 shards, so about 0.5 at 320, all in one burst after each grid time. | Merges take at most half of the cores. | No. |
| With two copies of each summary on 12 engines, an agent would be called up to six times for each class in each round. | The first engine to ask for a class has the aggregator fetch all of it. | No. |

## 4,000 agents: four failures

No answer was checked during these. Each try had 1,000 agents on each of four 8-core virtual machines, mutual TLS, and Cortex 20 to 70 ms away.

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
Under overload nothing sheds load, so the cluster does not recover by itself.
*Changes:* [slow agents are raced](../decisions/slow-is-not-silent.md), [Cortex is read far less](cortex-load.md), and [agents are cheaper](../measurements/agent-cost.md).

## 4,000 agents: the rollout

The fifth try served every query until a second plan was installed. Then 41% of 14,662 were refused, over nearly three minutes, and the plan was
at 21% after five. None was wrong. Backfill had saturated the agents' machines, so acknowledgements took 5 to 15 s, so each live pane was
evaluated before its samples came and again after, in both generations.

*Change* (d04d54d): an aggregator admits 24 calls for history or a staged generation at once, and 2 while a round or a served pane is under way.
Agents also skip the panes before their oldest sample. The same script then had no refusal, and the plan was active in 62 s.
It had 6 minutes of history to build where the first had 10, and cheaper agents, so the gain is not all this change's.

Also in that try, queries were sent by mistake before any plan was active. They fell to raw, and took Cortex to 22 GiB and writes to 13 s.
That led to [limits on costly reads](cortex-load.md).

## 40,000 agents

Before paying for it, three parts were tried alone at full size: [the control plane](control-plane-at-fleet-size.md),
[the checker](../decisions/checking-at-fleet-size.md), and Cortex, where one ring of 45 nodes cost twice as much as [rings of three](cortex-rings.md).
Of 112 machines asked for, 86 came, so Cortex had 36 and each agents' machine had 1,026. Enrolment, the first plan, the query rates and
the loss of two machines all passed at the first try. The fixes below were swapped into the running fleet.

**1. A plan stayed at 3% for ten minutes.** The old one served throughout.
- *First guess, wrong as the cause:* an aggregator had 3,000 background calls queued, from 40 questions, because 11 engines asked out of step.
  A history pull asks 8 agents at a time, so it seemed to starve in that queue. Serving the oldest question first, and sharing each short
  fetch with its whole class (6cc58ba), cut the queue to between 0 and 1,800. The plan stayed at 3%.
- *The cause:* three dumps of an engine's goroutines showed its history lane finishing batch after batch. And 3% is one hour in 24. The lane always
  took the newest hour that lacked anything. With 400 late hosts and a batch that takes longer than a round, that hour always lacks something.
  At 4,000 agents a batch was quicker, so the lane slipped through.
- *Change* (e715ccf): every other batch is from further back, and a staged generation goes back until it is done. The plan was active within
  16 s of the engines' restart. The next one, from nothing, took 176 s.

**2. All shards fell on two aggregators.** To swap the code, all aggregators were restarted at once. With a shard's own aggregators down, every engine
tried the rest in the catalog's order, so the first two that came up were handed the fleet. They ran at their memory limit, and were still not
reporting two minutes later, when they were killed by hand.
*Change* (c6cfc0e): each shard starts from a different substitute, and an aggregator serves at most 8 shards that do not list it. The same restart then
cleared by itself in 80 s, of which 40 s had refusals. Where the 80 s go was not profiled.

**3. Large answers are slow between machines.** At 500 queries a second p99 was 22 ms with 8 minutes of data, and 62 ms with 33.
It is not the fleet's size: 200 hosts with the same 500 services and 30 minutes, on seven engines, gave 48 ms. The slowest answers are 2.2 MB.

| One such answer | First byte | Last byte |
|---|---|---|
| From an engine that holds the summary | 3 ms | 11 to 16 ms |
| Forwarded, by three of the engines | 22 to 29 ms | 31 to 37 ms |
| Forwarded, by the two with the slowest links | 47 to 49 ms | 80 to 83 ms |

The guess was that the hop between engines was wasteful. Four designs are in 3651b0f, and each was run for 15 s at 500 a second:

| Design | p99 |
|---|---|
| As it is | 48 ms |
| Ask the second holder after 300 ms, not 30, so that no answer is sent twice | 52 ms |
| That, and HTTP/2 frames of 1 MiB | 52 ms |
| That, and HTTP/1.1 with a connection for each answer | 53 ms |
| Either, with TLS records joined into writes of 240 kB | 53 and 55 ms |

So the guess was wrong. The slowest links carry 65 MB/s whatever the protocol, and the plain hop to the client alone takes 33 ms on them.
Only fewer bytes would help. [Wide graphs](../decisions/wide-graphs.md) has how they were cut.

## Wrong guesses

- *Packets were being lost in the burst after each grid time.* Retransmissions were 0.5% of segments. But no interface had
  dropped more than 3 packets, and there were 15 TCP timeouts in all. They were probes after delay, and the delay was CPU.
  The pacing was written on this guess. It stays because it also spreads the work, and its effect was not measured alone.
- *1,000 agents fit on 8 cores, since each takes 0.2% of one.* The mean does. They all wake at the same instant, and catching up costs many panes at once.
  They fit only once catching up yields.
- *Cortex needs 18 cores for 500,000 samples a second.* That leaves out creating 6 million series, and the reads that Terrace makes: at enrolment, for late samples, and for stand-ins.

## Left

- The rig runs agents in the kernel's idle class. A thousand runnable processes otherwise compete with the senders and with the machine's own network.
- Two runs of 1,000 agents on one shared, busy machine had a p99 of about 1 s, of which 0.6 s was the driver's own delay. On machines of their own it was 5 ms.
- A host that comes back with minutes of backlog makes its whole shard evaluate those minutes again. During a rollout with 429 such returns, answers were up to 48 s behind.
- A day of real history was never built at this size. Engines took in 480 MB/s for 150 s to build 24 minutes, live panes included.
