# A late host costs its shard

[A later entry](a-shard-keeps-each-evaluation.md) replaced the files of five minutes by one for each evaluation, out of which a change cuts windows.

## Problem

An engine holds only sums over all shards. When a late sample touches a pane, it needs every shard's share again, and an aggregator that no longer has its share asks all its agents.
Aggregators kept panes in memory for two hours, in 384 MiB. But a cached reply stays whole until its last pane is replaced, and late hosts have minutes of panes fetched in every round.
By arithmetic, a shard of 250 full hosts then has about ten minutes in memory. After a restart it has none. So a backlog of half an hour from one host had the whole fleet evaluate.

## Options

| Option | Why, or why not |
|---|---|
| Subtract the late shard's old share | Nobody has it. Sums would lose bits, and a maximum cannot be undone. |
| Repair only the late host's groups | Other shards have those groups too. And a late sample can remove a group, which the host then no longer names. |
| Keep each shard's panes on the engine | That is the traffic that the merge in the region removed. |
| The engine's store of tiles, for each shard | It folds sketches, keeps roll-ups and takes leaders, none of which a shard may do, and has its own memory for each instance. |
| Let the memory cache spill its entries | Half a million small entries a day, each with all the keys. And a restart would still lose them. |
| Files of five minutes and one bundle, under a saved cursor (b39b0c3) | Kept. |

A file is good or dropped as a whole, so the index is a set. A bundle's panes at one time are in one file, and so reflect the same writes. Nothing is synced, since the index has each file's checksum.

## What it gains and costs

In the simulation, with four shards and all aggregators restarted, a late host has one agent evaluate. With the files damaged it has four, as before. `TestALateHostCostsOnlyItsOwnShard` holds both.
The time saved was not measured on real processes.

The 50 panels took 230 MB for 40 minutes of four shards of 250 hosts, or 2 GB for a shard's day. Each pane is encoded once more. Those aggregators used 2.1 core-seconds in a steady minute, where 3e0808c's used 1.2.
The builds differ in more than that, so it is an upper bound.

## What failed

- A repair fetched only the touched panes, so the window in which the late sample fell was never whole again. Each late host left a hole that the next one paid for. A repair now fetches whole windows.
- At first only a background pass checked the files after a restart. But late samples come with outages, and the first repair got there before it. That repair now does the check itself.

A shard that moves to another aggregator starts with no files, and is evaluated once for whatever the next late host touches.
