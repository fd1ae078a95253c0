# A deadline discards no work

## Problem

[Repairs that needed over 3 minutes never ended](../bugs/overload/repairs-timed-out-and-began-again.md). An engine could not tell a shard that waits for slow agents from a reply that is too large for its link.
The first needs patience, and the second a smaller pull.

## Telling the two apart

| Option | Verdict |
|---|---|
| A timeout never shortens a pull, as a study advised | Built. A pull that cannot cross its link in time then never lands, and `TestABatchThatRunsOutOfTimeIsAskedForInSmallerOnes` fails. |
| Only the third timeout in a row shortens it | Argued. A rebuild of a day waits in line for longer than that. |
| Save partial merges | Argued. It touches invariant 4, and is not needed once the fetch goes on. |
| **The shard answers before the deadline that it is still at work** | **Chosen.** A pull that still runs out of time was slow on the way. The answer has a code that older engines retry. |

Mergers keep their limit on age, and pass the shards' answers on. If they answered for themselves, a slow link from a shard would never shorten anything.

An engine may pull other panes before it comes back, so a fetch that has sent a caller away waits 10 minutes for it. One whose caller left by itself, as when the shard has moved, still ends after 5 s.

A run in which the agents had a fifth of a core showed two more ways to lose work. A repair got no reply for 3 minutes, since its calls waited behind live ones, so older panes may now stall for 10.
And the engines lost the starved aggregator for 14 s, which ended its fetches, so a repair now waits for a caller for as long as it has run.

## Places for repairs

The first trial held a place until the last agent had answered. By arithmetic, one agent that takes 30 s then makes 13 strands take over two minutes, where they had taken 30 s.
So a repair gives its place up once it has called its last agent.

## Why live panes took five minutes to catch up

A log of each merge, with 250 agents on half a core, showed this after a pause of 30 s:

| Pull | Took |
|---|---|
| The first of each class, of 180 s of panes | 43 to 58 s |
| Each later one, of the newest pane alone | 39 to 69 s |

So a pull cost by its calls, and asking for the newest pane alone gained nothing. It left holes, each of which later took a repair of every strand on every agent.

The three classes' lanes had also drifted apart, and asked for three different times. An agent evaluates all its light summaries at its first call for a time, so it did that three times for each useful pane.
Stand-ins won about two races in three. The cluster recovered after six minutes, just after the lanes had by chance asked for the same pane.

An overloaded lane therefore takes all that it lacks, and the lanes of long windows begin together with that of the short ones. The short ones never wait.

| Build | Newest pane under 60 s behind | The repair of the 15 minutes | Graph at 540 s |
|---|---|---|---|
| No deadline discards work | After 420 s | Not ended at 450 s, when the run was stopped | |
| And lanes begin together, with the last 90 s | After 240 s | Ended by 335 s, with no merge begun twice | 36 s behind, partly from raw |
| And with all that they lack | Never: other work left the agents 0.25 to 0.4 of a core | | 563 s behind |

Each is one run, on a machine that lost up to 45% of its time to other work. None passes the script, which wants the graph whole from summaries.
With no late samples at all, the agents used all of their half core, and panes were up to 57 s behind of the 60 allowed.

In the second run, a minute that the lanes had skipped aged into repairs 5 to 15 s at a time. Those took most of the 15,000 calls for repairs, so the limit of 90 s went.
In the third, pulls of 180 s of panes took 80 to 103 s in 14 merges of 16, and those of 15 s took 114 to 134. So the longer ones cost no more, but that run could not show a gain.

**Wrong guess.** Memos that a lost race throws away looked like the cause. Making them was 7% of a profile of the agents.
On a quieter machine they did turn out to be a part of it: [the next entry](catching-up-on-starved-agents.md) has that, and the runs that pass.
