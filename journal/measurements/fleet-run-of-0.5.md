# The whole fleet at 0.5

## The questions that need more machines

1. On 38 cores: does the script work between real machines, now that agents dial out and history comes in swaths? With 834 agents on one machine of 8 cores, 70 ms from the store,
   how long does a day's rollout take, and do the agents fit its 32 GiB, also with the teams' plan? Our own machine has no memory to spare for that many.
2. On about 710: with 40,000 agent processes, 355 shards and a day of history, where does a rollout's time go, and do dashboards keep their targets under faults and with 500 teams?
   The agents alone need over 700 GiB. The last rehearsal showed none of the whole fleet's five bottlenecks, so no smaller cluster answers this.

Some targets that were to be met on one machine first are still missed: see [the round](../round-of-0.5.md).
