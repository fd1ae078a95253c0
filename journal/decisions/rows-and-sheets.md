# Rows and sheets: what a host costs its agent

## Problem

The aims were half of a forwarding vmagent's time in 12 MiB, no more than vmagent for scraping 15,000 series, and 1.5 core-seconds for a host's day in a rollout.
**All three were missed.** [An earlier comparison](../measurements/figures-of-earlier-comparisons.md#an-agent-against-vmagent) has the figures. Here is what moved, and what did not.

Unless it says otherwise, a figure is from one run on a shared 32-core Xeon, with the two builds side by side. Evaluation was 47% of an agent, and its profile was flat:
no step was dear, but every round took each of 8,300 windows through all of them.

## What each change gained by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Sheets | A live pane, with the making of memos. Three alternating runs on an idle EPYC. | 8.2, 8.6, 7.9 ms | 2.2, 2.0, 2.5 ms |
| | What the evaluator keeps | 0.5 MiB | 2.4 MiB |
| Memos from 17 minutes on, where they began past an hour. Sheets need them. | The same, without sheets | 8.2, 8.6, 7.9 ms | 8.5, 8.3, 9.0 ms |
| The head keeps a scrape as a row, and its keys outlive a flush | Adding and syncing a sample, in those runs | 730, 738, 699 ns | 628, 677, 617 ns |
| | Scraping 15,000 series, for a minute | 1,128, 969 ms | 1,032, 948 ms |
| Scraped series keep their labels, routine scrapes skip the receiver, and the agent's log numbers its series. These were not measured apart, and the store's compact writes came in between. | The same, with the head | 1,053, 956 ms | 435, 423 ms |
| Tighter loops for rates and sums, and eight rhythms for a task in place of one | A day of history in the benchmark | 6.2 s | 5.7 s |
| | The same in a rollout | 7.1, 6.2 s | 7.0, 5.9 s |
| An owner's name is no longer counted by its regular expression | Live heap of every process | 3 MiB | next to none |

A stand-in gained nothing: 76, 85 and 80 ms a pane before, and 87, 82 and 95 after. Evaluating is a sixth of that, and the rest is reading. Queries on raw nodes share the tighter loops, and were not timed.

## Sheets

| Design | Why, or why not |
|---|---|
| Rows on disk, and an evaluator of rows | Not built. It is a new format and a second evaluator, and a row is ragged whenever a sender's queues are out of step or a pod ends. |
| Keep series decoded, matched and grouped | [Tried before](../measurements/agent-cost.md#what-lost), and lost: each window still took the whole way. |
| The same, with shared times and row-wise adding | Chosen. |

A sheet has one metric's last minutes. Series with equal times point to one timeline, so ragged rows need no special case. What a rate takes from times alone is worked out once for each timeline.
A series is then a subtraction and a multiplication, and a feed adds a whole row by references that it has kept. Builders inherit their groups, so nothing is hashed or sorted again.
A late sample cuts the sheet back to its time. Any series with a NaN or a histogram takes the old way in its turn, so sums keep their order.

`TestSheetsChangeNoBitOfAnyPane` compares 95 summaries, with and without. It found two things in the old way. Whether a constant series was added first or last depended on a NaN elsewhere in its chunk, which is mended.
And a bare histogram's reset hint says "unknown" for "no reset" if a read begins with it, so the test leaves that input out. Of seven planted bugs it first missed four. One changed nothing, and its line is gone. The test was widened until it caught the other three.

Sheets are only for an agent's own store, and not while that has HA replicas, which have to be merged. A stand-in's read may see a write that its edition lacks, and two sheets could then hold halves of one write.
Windows of an hour now share the memos' 4 MiB, so those fill at about 8,000 series under this plan, where they did at 13,000.

## Wrong guesses

- **"Scraping falls off a cliff because keys fill the head."** They did, and mending that gained under a tenth. A third of the time was the collector, fed by encoding each scrape, decoding it, and adding the source to every series.
- **"Sheets gained only a fifth in real agents."** They had inherited `GOMAXPROCS=4` from the shell, and only the new ones had `perf` attached. The comparison now clears the variable.
- **"History is bound by its arithmetic."** Making the sums' loop a third quicker moved a rollout by 1 to 6%. Rates are 20%, sums 10%, reading 16%, and nothing else reaches 10%.
  Adding up a group's counters before taking their rate would remove most of the first two, but changes the last bit, and was not built.

## What is left

In a quiet minute, evaluating is 24%, taking writes 22%, and the collector 7%. About a third goes by the number of calls: HTTP/2, TLS, the scheduler and the monitor thread.
One minute in twelve took 172 ms for about 75, which fits the making of memos, since that reads the whole day. A memo that is moved on from the last would save most of that.
Memory is no better: sheets add 2 MiB, and the receiver keeps the labels of a load of history for ten minutes.
In scraping, Prometheus's own loop is a quarter of what is left, which is already half of vmagent's whole time. Writing each scrape to the spool is a tenth.
