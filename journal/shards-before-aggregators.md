# How many shards a region gets when its agents start first

## The problem

A region got two shards for each aggregator that had registered when an agent enrolled, and at least four. A source never changes
shard. So with 100 agents that won the race against 6 aggregators, two aggregators had no work, for good. A test met this in
`terrace up`, where the launcher then made agents wait up to 10 s for the aggregators of their own machine. That did nothing for a fleet.

## Options

None but the last was built.

1. **Move sources when aggregators arrive.** An engine merges one block from each shard, at its cursor's roster *or later*. During a
   move it could get one shard after the move and the other before it: a gap or a double count, with error 0. Preventing that needs
   a fence in every pull, which earlier engines would ignore. A new shard also makes its whole history stale.
2. **Count shards by agents alone,** such as twice the square root. Every shard sends the engines a block of all its groups, so 1,000 hosts
   on 4 aggregators would cost 64 blocks a pane where 8 do.
3. **Make agents wait.** A write must not need an aggregator.
4. **Tell the controller what is coming.** The fleet description names every aggregator before any process starts, and both launchers
   pass the counts on. The layout is then the same in whatever order nodes start.

We took 4. Controllers that are started by hand without the counts assume eight aggregators for a region that has none yet, which costs
at most 16 shards where 4 might have done.

## What is left

A region that grows to more than twice its aggregators, with no new agents, leaves the extra ones as spares. Only option 1 mends that.
