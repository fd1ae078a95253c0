# Agents only dial out

**Problem.** Aggregators connected to agents, so every host needed an open port. That ruled out NAT and most firewalls, and no comparable system asks for it.

The agent now opens one connection to each of its aggregators, upgrades it, and serves HTTP/2 on it. The calls are unchanged, and the inbound path is gone.
Each of a prototype's 1,000 links took 30 to 52 KiB at either end, so a link is charged 52 KiB to its aggregator's ceiling.

## How an agent finds its aggregators

| Option | Outcome |
|---|---|
| From a controller | Agents never call one, and controllers may be down for any time. |
| A flag with their addresses | Every host's settings would change with each aggregator, and each agent would need a link to all of its region. |
| An aggregator states a shard's list in its rounds, and replies to appends carry it | The study's design. There are no rounds before the first plan, so the first install would find no link, and no agent could veto it. An agent that has stopped writing would hear nothing. |
| Each aggregator announces itself to every log, and agents ask their logs | Chosen. For a shard that is not placed yet, the owner uses the engines' own hash, so a new agent links before it is first called. |

That is one more small call for each agent and log every 15 s. It could ride on appends once calls are made few and cheap, and its cost is not measured.

**What failed.** At first an agent asked only the logs of its own sources. An emptied one that wrote nothing knew none, never linked, and so never refilled: `TestAnAgentsKeyReadsNoOtherHost` found that.
Aggregators now also name the agents that they call, each to one log, which such an agent asks. If they named only the missing ones, a link would end a minute after it had come.

## A missing link

| Rule | Outcome |
|---|---|
| Fail at once | Each restart of an aggregator would start a stand-in for all its agents. |
| Wait until the caller gives up | A dead agent used to refuse its connections at once. Each would now cost its round the whole hedge. |
| Wait 5 s for an agent's first link, and 250 ms after one has ended | Chosen. A live agent dials within a second, and within 50 ms of losing a link. |

## What else called agents

A controller pinged each in turn to see its certificate. That is deleted, since every running agent calls a raw node, which notes it. `terrace node remove` now asks the aggregators whether the agent answers.
The admin's certificate no longer reaches an agent's profiles from another machine. They are still served on loopback.

**Not covered.** The simulation has its own transport, so it runs no link. An aggregator that a shard is moved to, and that was not on its list, stands in for up to 15 s.

**Tested.** The history checker's fault `agents behind a firewall` drops every connection that a node opens to an agent. In one run on a busy machine, with 9 agents, it killed one aggregator, paused one, and restarted all three.
No stand-in began, and no packet was dropped. With eight other faults of agents and aggregators, all 11,075 answers were right. Failover was not timed apart from the rounds, which come every 15 s.
