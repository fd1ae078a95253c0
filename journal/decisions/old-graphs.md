# Old graphs, when nothing fresh can be had

## The problem

A round must hear of every agent's writes, from the agent or from the store. With the store down and one agent dead, no round ends. A minute later every pane is past `max_lag`, and raw cannot stand in.
In outages of 180 s, panels were refused for 132 and 134 s, even those that ended before the fault. With no dead agent none was. A fleet of 40,000 always has a dead agent.

## Options

| Option | Outcome |
|---|---|
| Let a round pass over an agent while the store is down, since no write can be acknowledged then | Not built. An aggregator cannot tell a store that is down from one that it cannot reach, and `as_of` would then be false. |
| Exempt past panes from `max_lag` | Not built. A late write can change a pane of any age. |
| Tell users to raise `max_lag` | It worked, but it needs a change in the middle of an outage, and hides staleness afterwards. |
| Give any request the old answer | An alert would go on evaluating old data as if all were well. |
| Give it only to a graph for drawing that named no `max_lag`, with a warning | Chosen |

The old graph is a second try, after the first has been refused for want of raw samples. So healthy requests pay nothing, and whatever raw can answer stays fresh.
The price is that a frozen store must first be found silent, which takes up to 9 s. That finding lapses after 15 s, so a panel that refreshed every 30 s took 9.6 s each time,
and one with a timeout of 5 s was never drawn. An engine that is behind now keeps probing the store, and such a graph waits 2 s.

An engine that alone is cut off would now keep drawing old graphs behind a load balancer. So one that is 50 s behind asks the others for their lag, and is not ready if one is fresh.
Being unready whenever it is behind would leave the balancer with no engine in the very outage that this is for. The other must lead by 20 s, since engines that one fault stops pass 50 s at different moments.

## What the tests found

- An engine that restarts in the outage has no `as_of` for its saved panes. It preferred its own empty copy to the other holder's old one, and now takes that.
- With the store frozen, that engine refused everything while a shard hung, since it confirmed its clock only once every shard had replied. Only replies within a second have a vote, so it now counts them after a second too.
- On a healthy cluster, a graph with `source=summary` that ended in the future was called out of date. It is refused again.

## What is left

Once both holders of a summary had restarted, its graphs were refused until a round succeeded. That is [mended](../bugs/answers/restarted-holders-refused-graphs.md). Instant panels and drop-downs are refused throughout.
