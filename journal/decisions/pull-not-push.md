# Panes are pulled, and revisions are positions in the raw store

## The problem

The starting design pushes panes up the tree. Each pane carries a revision of (owner epoch, sequence), aggregators hold
leases on shards, agents resend after a failover, and a token travels down and back to give `as_of`. Listing what had to
be durable or fenced gave five separate mechanisms: resend queues on agents, an order of revisions across three kinds of
writer (an agent, its stand-in, a wiped agent), leases, the token, and a marker for agents that are cut off. Each has a
failure case that gives a plausible wrong number.

## Options

This was decided by argument, before any code. Push was not built, so there are no numbers for it.

1. **Push with revisions and leases**, as above.
2. **Pull, with cursors that belong to an aggregator** (its own sequence number). Simple, but a failover then
   invalidates the shard's whole history, and the engine must rebuild a day of every summary.
3. **Pull, with cursors made of marker positions.** The marker was needed anyway. Its timestamp rises for each
   writer and lives in the raw store, so an agent, a stand-in and any aggregator all agree on what it means.

Option 3 removes four of the five mechanisms. The reply to a question is later than the question, so the question is the
token. An engine takes only panes it asked for, from one aggregator for each shard, so nothing needs fencing. Nothing is
resent, because anything can be asked for again. An aggregator keeps no state that matters.

## What it costs

- Aggregators must be able to connect to agents. Prometheus users already allow that for scraping.
- A cursor is one name and one integer for each member, in each round, for each engine.
- Against a store other than the embedded one, each write is two requests: samples, then the marker.
- An old pane is rebuilt from every shard. Shards' merged panes are cached for two hours, so a late sample within that
  time costs one shard's agents an evaluation. An older one costs every agent an evaluation of the touched span.

## Wrong guesses on the way

- *Only late writes need a marker.* An agent cannot know that a write is late: a stand-in may already have evaluated that
  time, and the agent's clock may be as wrong as its samples. Every write gets one.
- *An engine can trust its rosters while the controller is down, since nobody can enrol.* It cannot tell "down" from
  "cut off from me". So roster changes are marked in the raw store too, and the engine vouches through either.
- *A takeover can move a source to its new agent with a higher epoch.* The old agent may be alive, cut off from the
  controller and still acknowledging, which it must be allowed to do. Fencing it needs a read of the store on every write.
  A source with two claimants is instead evaluated from the raw store, following both writers' markers.
- *A new source needs no invalidation, because its first write has a marker.* An aggregator can see that marker before it
  has the new roster, rebuild without the source, and move on. Claims therefore record the position at which they were
  made, and a new roster rewinds the cursor to there.
