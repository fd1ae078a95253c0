# The whole fleet, with a day of history

## The questions that need more machines

1. On 30 cores: does a day's rollout end, with agents and aggregators as densely packed as the whole fleet's will be, and what bounds it? Loopback is not paced and has no delay, so one machine cannot say.
   Do the four faults, the audit and the report of a day pass between machines? How much disk does each role take?
2. On about 700: are the targets met with 40,000 agent processes and a day of history? The agents alone need over 800 GiB.
