# One outage is one problem

**Found by** pausing each role for 90 s on a cluster of three regions with 12 summaries, and reading the console and `terrace status`.

| Paused | Before | Now |
|---|---|---|
| The raw store | 11 problems, and "0 late". The graph no longer fell, as it had on the old store, but said nothing for 60 s. Its warning then claimed that the summary was "being built (0% done)". | 1 problem, "unknown late", and a notice on the Query page from the next status on |
| Every agent | 0 problems, while a rate fell from 3 to 2.2, marked exact | 1 problem after 30 s, and two notices above the graph |
| Two of three aggregators | 1 problem, since the third took over | The same |
| Every aggregator | 11 problems | 1 |

**Causes.** Each failing summary was a problem of its own. Late agents were only counted. Only the command, and not the API, knew that no agent is found late while a log is down.
A round that hangs has no error yet, so a stale summary passed for an unbuilt one.

**Choices.**

- A problem for any late agent would never clear in a large fleet. So it takes over a tenth of a region, as the alert on missing data does, and 30 s without a write, which a restart stays under.
- Failing summaries are counted under a store or an aggregator that is down, but only while some shard is unreported. Otherwise one long-dead aggregator would hide an unrelated error.
- The table of sources has each host's newest sample time for free, but `up`, `ALERTS` and recorded series keep that fresh for a dead host. So a look-up reads samples, back from that time in spans that double.
- Each log searches its own table, which spares sending every row with its metrics. With 10,000 hosts in one log, a look-up took 6 to 16 ms through the API on a busy machine.
- "The plan has these now" stayed because a record could only go from unplanned to planned. It is now judged against the active plans at each read.
- `plan check` printed 14,834 lines for 933 public queries. Putting the verdict first would have scrolled it away, so over 20 queries are summed up: 32 lines, and 13 of notes.

**Seen only on screenshots.** A sixth page broke every word of the menu on a phone. A host whose agent was paused had a green "reporting", which gave the state `late`.

**Open.** Senders that stop while their agents answer are no problem in status, though answers and alerts say so. With no plan there are no rounds, so late agents are "unknown".
The console picks its advice by the text of a reason, so a reworded reason gets the general advice.
