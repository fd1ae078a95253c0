# Past two days an agent keeps only what the plans read

**Problem.** An agent kept all its series for as long as the longest summary reached. One `[30d]` rule took a host of 1,500 series from 51 hours to 31 days:
by arithmetic, at 4.5 bytes a sample, from 80 MB to 1.2 GB.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Keep two days, and let stand-ins do the rest | Every host's live pane of a long window would come from the raw store. |
| An age for each metric, or each selector | A holding would need a set of spans for each. |
| One set of metrics and one age, past the time for which all are kept | Chosen. A holding keeps one set of spans, and one time before which it speaks of those metrics alone. |

A metric's series are neighbours in a segment, so thinning an hour copies the chunks that stay, without decoding them. It follows the note that gives the rest up, as trimming does.

**Cost.** A plan that adds a metric to the set has the agent give up all its older days and refill them, those of the other metrics too. The audit for direct writes can no longer count all
series at once over the whole reach, so under a long plan it takes the two parts in turn.

**The budget** is checked by each agent when an install asks whether the plan fits, since only the agent knows the rate of its metrics. The planner does not charge it, so it cannot move
the query to raw instead of refusing. A plan that is already installed is never refused for disk: that would move a month of reads onto the raw store.

## A late sample with cold caches

An engine stores panes merged over all shards. To repair one it needs every shard's part again, and a shard's part is cached for at most two hours. Subtracting the late host's old
part would lose bits, and cannot undo a minimum. So a late sample costs only its shard while the caches are warm, and every agent otherwise. Mending that means keeping each shard's panes on disk, which was not built.

Measured on loopback with 200 hosts of 20 series on 8 agents, 25 hours of history and six queries with windows up to 24h. Both aggregators were killed before each event,
and each query was then asked as an instant and as a day graph for 35 s. One run each, on a busy machine.

| Event | Build | Answers not from summaries | Worst lag of `as_of` | Processor time of each agent |
|---|---|---|---|---|
| 2 hosts return with 30 minutes | 786a945 | 0 of 708 | 15 s | 0.09 to 0.13 s |
| | Now | 0 of 732 | 10 s | 0.14 to 0.25 s |
| One sample 23 hours late | 786a945 | 0 of 744 | 11 s | 0.19 to 0.27 s |
| | Now | 0 of 744 | 10 s | 0.27 to 0.33 s |
| Nothing, with no kill | 786a945 | 0 of 732 | 15 s | 0.02 to 0.03 s |
| | Now | 0 of 720 | 15 s | 0.04 to 0.09 s |

Every agent pays for the one sample, in both builds. The fleet is too small to say whether 1% of 40,000 hosts would keep within 30 s. Why the agents used more in all three rows was not found out.
