# Three oddities of gaps and status, traced and left open

**The first two have since been ended (21.22, 21.23).** The wait and the two gaps stay, for the reasons below. Status now prints the command that gives up removed agents, and has one problem for a log's gaps. The script and the marked test are gone.

Models testing the operator's tools and the fixes to restores saw each once. None loses a sample, or changes a query's answer.

## A restore waits for an agent that `node remove` has retired

**Cause.** A gap's roster comes from the log's table of sources. A removal is in the catalog, which raw nodes do not read.

**Why it stays.** An agent's next write undoes its removal. If it came back after the backup, the restored catalog still has it as removed, though it has the only copy of those writes.
Skipping it would end the gap over that hole. So an admin must still name it in `clear-gap --give-up`, and engines refuse until then.

**Shown by** restore-waits-for-a-removed-agent.py.

## One lost segment gives two gaps

**Cause.** The new owner writes a gap for the damage. A writer then shows a position from the segment, and `storedGap.explains` knows no gap for damage, so the log writes one for a lost epoch.

**Why it stays.** The second kind also pauses retention, and waits for the agents that other logs know. A store that was copied while it ran can show as damage first, and needs both.
Merging them would save an admin one line of status.

**Shown by** the marked `TestOneLostSegmentIsOneGap`.

## Status shows "16/16 agents" for three

**Cause.** Readiness adds up the shards' counts, and an agent with hosts in several logs is in several shards.

**Why it stays.** Aggregators report only counts. An exact figure needs every agent's id in every report, for each generation, which was not built.
The store's own list of writers cannot stand in, since it does not say which are ready.

**Shown by** the marked `TestAnAgentWithHostsInSeveralShardsCountsOnce`.
