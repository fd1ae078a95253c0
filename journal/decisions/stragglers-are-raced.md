# An agent that is left far behind at history is raced

## Problem

An agent that answers pings and is slow at history held one of its shard's three places for 30 s after the last other had answered. A day's first pass has 65 swaths, and every engine needs every shard.
A study inferred 65 × 31 ÷ 3, or 670 s, from one such agent. The 30 s are there so that a busy shard is not moved onto the store.

## Options

| Option | Verdict |
|---|---|
| Race an agent at once if it was overdue for the last swath | Not enough. One that takes 25 s is never overdue, and costs nearly as much. |
| And race one that has taken 2 s, and 8 times the mean of the others | Built, and replaced. With 4,480 agents and no slow one, a first pass had 78 to 185 stand-ins, where 0.5.0 had 4. In a test with 112 agents that queue for up to 8 s, five swaths had 40. |
| **And race one that nearly all others have left behind, once it has taken 5 s and 4 times the slowest of them** | **Chosen.** That test has none. |
| Give up the place once the last agent is called, as repairs do | Argued. The swath still ends late, and nothing then bounds the memory of open merges. |

**Wrong guess.** The mean looked like the measure of a healthy agent. Where agents share cores most calls start at once and a few wait for seconds, so the mean says nothing of the tail.

Times are compared for each source, so an agent of many hosts is no straggler. A stand-in for partitions cannot overtake an agent, so those are left out.

An agent that loses such a race is raced at once for a minute, or until it wins. A loss with no head start does not renew that, or an agent that has recovered could stay on a quick store for good.
One in 16 of a merge's agents, and one more, may be raced early. So a shard that was once overdue as a whole is not raced as a whole.

## The gain, by itself

In `TestAnAgentThatIsSlowAtHistoryIsWaitedForOnce`, one agent of 20 takes 25 s. Five swaths in a row took 125 s by arithmetic, and now take about 5.

**Cost.** A straggler still holds a place for 5 s each minute. It is called as before, and its work is thrown away. If over 1 in 16 of a shard are slow, the 30 s apply as before.
