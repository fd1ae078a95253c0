# Slow is not silent

## The problem

Four tries at 4,000 agents fell minutes behind and stayed there ([the climb](../replaced/climbing-to-fleet-size.md)). An aggregator gave an agent 4 s to
say what changed, 8 s for live panes, and 3 s to answer a ping. Then it cancelled the call and read the host from the raw store, which costs a
hundred times as much. When a whole machine was slow, every one of its agents lost its work, the raw store got thousands of reads,
writes slowed, and the next round had more to do.

## Options

| Option | Why not, or what it showed |
|---|---|
| Longer timeouts | One paused agent would then hold up every answer in the fleet for as long. Not built. |
| Hedge after a fixed time, on a budget of tokens | Machines that always take about that long would spend the budget all day: 160 needless reads a second. Not built. |
| Hedge once the other agents stop answering | Agents that share cores all finish at the end, so there is a long quiet first. Alone it is not enough, and is part of the choice. |
| **Race, with patience that grows with the crowd** | Chosen, in 952219e. |
| Fixed timeouts | The loser. It is in 7c08609. |

In a race neither side is cancelled for being slow, only because the other has finished. So each race makes progress however bad things are.
The stand-in starts when the agent fails, or missed the last round, or when no agent of the batch has answered for 2 s plus 0.1 s for each that
is still out. That is about what standing in for them all would take, so it is the rule for renting skis: two stragglers wait 2.2 s, and 250 wait 27 s.
Agents are no longer pinged. Engines still ping aggregators, but calls share a ping, any reply counts as one, and the timeout grows with the pings that are out.

## Measured

500 agents with mutual TLS ran on 4 cores, and the other nodes and the embedded store on 4 more. For 50 s the agents were confined to one core,
beside a busy loop. One run of each, on a machine busy with other work.

| During the squeeze | Fixed timeouts | Race |
|---|---|---|
| Times an agent was given up on | 748 | 1 |
| Aggregators' cores | 1.2 | 0.25 |
| The raw store's cores | 1.2 | 0.3 |
| Oldest answer | 40 s | 50 s |
| Back under 20 s, after the release | 16 s | 15 s |

**The loser was fresher here.** With cores to spare and the store next door, standing in for everybody works, and it recovered too.
The race wins where the store has no such room, which is any fleet that is sized for its writes. So the test that decided was the real one:
4,000 agents, at 1,000 to a machine, which had failed four times, ran at the first try. That run also had cheaper agents and fewer reads of Cortex,
and the agents ran in the kernel's idle class so that they could not starve the machine's network. The four effects were not measured apart.

## Queries on the agents

When unplanned queries moved to the agents, the history checker saw about 250 of them run into its 30 s with neither an answer nor a 503.
The first guess was that asking the controller had no bound. It has one, of 6 s. There were five causes:

| Cause | Fix |
|---|---|
| Six aggregators were tried in turn, 3 s each, as mergers and then again as shards. | A late ping starts a ping of all of them. No new try starts 2.5 s after the first failure. |
| Nothing watched a stand-in's read. | The engine's probe of the store moved to `rawclient`, and aggregators use it for queries. |
| A race waited for a paused agent until rounds called it hopeless, and an aggregator may run no rounds for the shard. | Once its stand-in has failed, a query's agent must have answered a ping. Rounds still ping none. |
| The store's queue evicts a slow read, and the request then began again, with the agents. Found only by the new test: 15 s where 9 were expected. | What a request has found out outlasts its attempts. The store is probed while the agents are still being asked. |
| Sixteen stuck calls held all the turns, and each one behind them found the silence for itself. | A stalled call sends those behind it to the store. So does a refusal at that queue. |

| Option | Why not |
|---|---|
| A deadline on the agents' attempt | A healthy day graph may take 15 s, and the store would refuse it as too costly. Not built. |
| Ask the store too after a few seconds | Every slow query would be read twice, just when the cluster is busiest. Not built. |
| Refuse at once while the store is known to be silent | The probe reads every ring, and a host's own ring may be well. So each request still gets 2 s. |
| A shorter probe | It must outlast a dial's 5 s, and a loaded store would be taken for a silent one. The first queries of a fault therefore take 9 s. |

`TestAQueryNeverWaitsOutASilence` sends ten queries a second through seven such faults, and `TestASlowQueryIsNotTakenForASilentOne` waits 25 s for an answer.

## Found on the way

- **Live panes could starve.** A lane picked work only between rounds, and slow rounds follow one another without a gap. Each round now earns a pick.
- **Nothing is expensive.** A new fleet's day of history is empty, but it travelled pane by pane, an hour at a time. On the 500 agents a plan took
  76 s to become active. Asking for all the rest at once after an empty hour gave 62 s: the guess that the calls were the cost was wrong.
  It was the 8,640 empty panes of each summary, 0.4 s on each agent and as much on its aggregator. Naming them as one span gave 16 s.

## Probes that outlived an outage

The history checker saw a query refused after 0.7 s, just after a mend, because "the raw store has not answered for 7s". It had joined a probe that was sent during the outage, and whose packets were lost.
While the store counts as silent, a probe is now shared for a second only, and its silence counts for nothing once another has been answered. Probes also queued behind the reads that made a store busy, and are now urgent.
`TestAProbeThatAnOutageLostRefusesNoLaterRequest` shows the first.
