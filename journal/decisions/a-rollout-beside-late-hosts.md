# A rollout beside late hosts

## The problem

On 40,000 agents (8c8ecbd4), a day's plan was not active after 18 minutes. One host in a hundred was 30 to 120 s late. The rigs for history have no late host, and had shown none of this.

| What was seen | The cause, from goroutines and from reading |
|---|---|
| 62 summaries ended their first pass, and were then never all ready together. | Activation needs every pane fresh to within 50 s. Late hosts touch two minutes of panes in each round, and a staged pull took 18 s on average. |
| Each aggregator went on making 55 calls a second for history. | A stale pane that the staged lane misses leaves the three live minutes, and becomes a repair. That calls all of a shard's agents, and takes one of its three places for swaths. |
| The two pooled sketches advanced by about 1% a minute. | An engine merged each root's reply again. It has 256 MB for one merge, and a swath of sketches needs about 1 GB by arithmetic. So it asked for a few minutes at a time, each a call to all agents. |
| After activation was forced, repairs took 40 to 180 s, and 68% of answers were 6 to 8 minutes old. | A repair joined the fetch of a swath that had its panes, and so waited for all the swaths before that. The second pass also filled the slowest machines of agents. |

## Activation

| Option | Outcome |
|---|---|
| Activate though the newest panes are stale | Not built. A generation that replaces another would begin by sending its queries to raw samples. |
| Give staged panes the live priority from the start | Not built. A heavy plan would delay the one that serves for its whole first pass. |
| Keep each agent's panes for longer than three minutes | Not built. It costs aggregators memory at all times, and only moves the limit. |
| **Give them that priority once the engine has its first pass** | **Chosen.** That is the load which the cluster must bear a moment later anyway. The lane goes back to the staged priority while a generation that serves is late. |

Until then the generation's repairs wait, and its swaths no longer wait for its own newest panes. Nothing reads it yet, and one repair at the end does for all.

In a simulation whose staged pulls take 100 s, the plan is active after 101 s. Without the higher priority it is not after 8 minutes.
With pulls of 40 or 60 s that small simulation activates either way, so it shows the mechanism, and not the fleet's threshold.

## Repairs

- A repair now takes its panes away from an unhurried fetch that has yet to land, as a change would, and fetches them itself. Raising the swath's priority was set aside: the repair would still wait for hours of panes.
- The second pass begins no swath while a generation that serves has panes that have been stale for 45 s. As for late live panes, it waits five minutes at most. A first pass does not wait, or one team's backlog would hold up another's install.
- The first version of that held back all pulls of the lowest priority. An automatic plan's repairs have it too, so they waited for themselves. Two seeds of the simulation then failed in one run of five.

## Roots' replies

An engine now checks that the slices have each pane once, and stores them as they are. In a fleet of one region, its mergers count as roots. Only values that engines fold into sketches are merged again.
Merging each slice by itself was set aside: three slices of sketches at once would still fill the room.

None of these changes was timed by itself.
