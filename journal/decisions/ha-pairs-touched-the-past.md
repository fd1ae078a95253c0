# A pair's write touches earlier panes only if it changes who led

**Problem.** A new leader's term [begins up to 2 minutes before its election](ha-pairs-merged-when-read.md). So any write of a replica may change those 2 minutes, in every metric.
The first build said so with every write, on the guess that this costs an agent 20% more. With two real servers and 30,000 series, the agent took 171 s of CPU
where release 8b12857 took 18, side by side. A query that joins panes of different times came from raw 16 times in 19, since no round found those panes untouched.
Engines keep panes for the whole fleet, so one pair would do that to everybody.

## Who can tell

| Option | Result |
|---|---|
| The agent elects before and after each write | Not built. It lacks the beats of other agents, and all pairs' rules share one source. |
| An engine keeps a pane's standing if it comes back the same | Not built. All tiers would still evaluate 2 minutes in each round. |
| The raw store elects before and after, under its lock | Exact. But a pair of 2,000 targets with 4 queues cost the store 16.5 s of CPU a minute, for 0.5 without, and a write took 330 ms. |
| The same, and it remembers why a leader must keep winning | **Chosen.** 1.3 s a minute, and 44 ms. |

That memory is a `reign`: the leader's last 16 beats, and the time before which no rival can come of age. A failed scrape, a break or a late write ends it, and the store elects again.
`test/pairs` checks it against electing afresh, and that against the merged series themselves.
The first reign held from the start of its term, and not from the election, and misled in 5 of about 105 mixes. The check first missed that, since its store overflowed on an endless span and showed nothing.

It works only because no rule looks ahead in a series, except just after a replica starts. Two better rules were given up for that.

Markers still cover the 2 minutes, since they are logged before the store answers. So stand-ins, and everything on Cortex, pay the first price.

## The merge

One live pane of 10,000 series on an agent, with `BenchmarkReplicas` on one core of a busy machine. Without replicas it takes 14 to 18 ms.

| | One replica | A pair |
|---|---|---|
| Every rule on every series | 352 ms | 490 ms |
| Buffers reused, and no rules under a steady leader | 97 ms | 135 ms |

What is left is reading 10 minutes more of each copy, sample by sample.

## Together

The first run again, side by side, for 3 minutes. Every answer came from summaries. These are seconds of CPU.

| | Agent | Store | Aggregator | Engine |
|---|---|---|---|---|
| A pair on 8b12857 | 10.2 | 1.8 | 0.4 | 0.5 |
| A pair now | 27.6 | 3.6 | 0.4 | 0.6 |
| No replica label, on 8b12857 | 6.0 | 1.7 | 0.4 | 0.5 |
| No replica label, now | 6.2 | 1.7 | 0.4 | 0.6 |
