# Rounds read the log

## The problem

A round asked every agent what it had written, and read a silent agent's markers from the store. The controller's roster said who might write what.
That cost a call to each agent for each round, gave a source with two writers to a stand-in, and knew no metrics of a dead agent's writes.
The log's headers have all of this. What was left to design is how an aggregator knows that its panes lie in the log's history, and which agent it asks.

## One history for each shard

A pane may have records after the cursor, and a restore can lose those and keep the cursor. Positions have no order, so "the newest that I reflect" does not exist.

| Option | Outcome |
|---|---|
| A position on each cached pane | Not built. A merger would keep 720 merges of 40 shards, and an engine would confirm them all. |
| A set for each cache, confirmed in each round | Not built. A shard has three caches and the stand-ins' memos, and each would need its own rule for dropping. |
| One head for the whole shard | Chosen |

Each call to the log shows the shard's head, the positions of stand-ins' reads since, and whatever callers have asked to add. One call is under way at a time, so each reply's head contains the one before.
A reply for panes then carries one position, or up to five. If the log disowns any of the shard's own, the whole shard is dropped and begun again, so no cache needs code for that.
A stand-in's position is noted when its read begins and not when its panes are taken: a cancelled read can still leave a memo.

A merger keeps the positions of its last merges. One that began after another had ended, and that every shard answered, stands for it.

A first version skipped the call when the engine's head equalled the shard's. The simulation showed that an aggregator cut off from the store then kept an idle shard whose agent was dead, for ever.
It also made no step in an idle round, and engines took the lack of news for a break, so a merger merged twice. Now every round calls the log.
The probe of reads was deleted as needless too, and came back smaller: small calls can pass while reads hang.

## Which agent is asked

The rule is that the choice changes only when the agent declines or is silent. Two details were argued, and not measured:

- **An agent declines by source.** With one error for the call, one bad source would send all of a gateway's hosts to a stand-in.
- **A new choice must first accept a call for progress.** Series with no host are one source with hundreds of writers, and all of them decline it. Trying each with a call for panes would fail that agent's own host once per try.

The copies behind a reply of progress are not confirmed. That would be a call to the store in most rounds, for a count that no pane depends on.

## Results

Real processes on loopback, 2 cores each, on a 32-core AMD EPYC shared with other work. One run each. One agent was dead throughout.

**A ruler.** 20 agents each had a host of 1,000 series, under 10 summaries. A ruler wrote one series for each host every 15 s, through one agent. Figures are processor seconds in a minute, for store, aggregator and all agents.

| | 8b12857 | Before the switch | Now |
|---|---|---|---|
| No ruler | 0.52, 0.24, 1.41 | 0.53, 0.28, 1.48 | 0.65, 0.23, 1.12 |
| The ruler writes | 1.19, 1.82, 0.60 | 1.21, 1.80, 0.63 | 0.71, 0.24, 1.39 |
| Stand-ins in that minute | 114 | 114 | 0 |
| It also asks 16 rules a second | 1.42, 2.63, 0.73 | 1.86, 6.64, 6.13 | 1.45, 1.33, 1.42 |
| Rules answered, and those with every earlier write | 930, 4 | 677, 677 | 951, 951 |
| Their median | 2 ms | 88 ms | 31 ms |

The last column was measured while idle rounds still skipped their call to the log.

**A repair over a slow link.** Four agents had 6 hours of 150 series each. The engine's link was then slowed so that pulling it all took 140 s, and a graph of 5 hours was asked for each second.

| Then | | Pulled in 150 s | Stand-ins | The graph left summaries |
|---|---|---|---|---|
| A host moves, in one request with a new host | Before | 373 kB of 367 | 11 | for 67 s |
| | Now | 27 kB | 1 | never |
| A sample 5 hours late, under a window of 6 hours | Before | 1,668 kB of 1,984 | 1 | for 73 s |
| | Now | 1,661 kB | 1 | **for 67 s** |

The second is a miss. The dead agent's shard is not evaluated again, and was not before. But the sample touches 5 hours of panes, an engine keeps only their sum over all shards, and so it pulls them whole.
Headers cannot help with that. It needs patches against panes that the engine holds in its columns, or a repair of only the groups that the late shard changed. Neither was built.

## Silent sources after a restart

A new aggregator did not look for a stopped metric of a source that was still live, since that meant reading a day of every host.
The table of sources now names each source's metrics. If progress lacks one, the headers say when it was last written, and only that time is read. The search used to stop at a guess that the host had died, and now goes on until each metric is found.

## A new shard and the archive

A shard that is new to an engine used to change all times. It now changes only those of its samples, and the guess was that this could only save work.
But the archive takes whole windows of 5 minutes, and a new shard's first ones were never pulled whole. After a restart, one late sample then had all four shards of the simulation evaluate again.
So those changes now begin at the start of a window.
