# Backlogs come from headers

## Problem

`sources_behind` left out a sender with a backlog in two cases: one late queue of a direct writer, and any late queue whose agent missed a call.
Backlogs had three mechanisms, each a patch on the last: the asked agent's own count, a second call to a source's other agents that named every late series,
and a search of the store for direct writers that went by a source's newest sample. All three predate headers, which say of every write what times and metrics it had, and when it came.
A new test of three ways in, three lags and two endings failed in all 18 cases. Six of those failed only because its agent does not report backlogs.

## Options

| Option | Why, or why not |
|---|---|
| Keep a partial backlog over a missed call, and search for direct writers by metric | Two more patches. A backlog that begins while the aggregator cannot reach the agent would still be missed. |
| Headers alone | They lack series. A slow load of a live series' history would count, and so would a sender for five minutes after it caught up. |
| Headers name suspects, and the store confirms each | Two reads for each host and round after an outage, while the store takes the whole fleet's backlog. |
| The same, but an agent that gets all of a source's late samples is believed | Chosen. Only this was built. |

The second call, the lists of series and the search for direct writers are gone. The store also confirms once that an agent's backlog has ended, since an agent that restarts forgets it.

A first draft believed the agent only if it was the one asked when the samples came. None is for a new source, so each load of a fleet's history would have been read back. It now goes by who wrote.

## A late host that the query cannot read

This was listed as a third case, since the field's definition does not mention the query. We judged it no bug. `sources_silent` is defined as how many *more* sources
*of the query's metrics* have stopped, so both counts are of the query. Counting every late host was itself [reported as a bug and fixed](sources-behind.md):
some host of 40,000 is always late, so every answer would carry a notice and none could be cached. `TestALateHostCountsOnlyForQueriesThatMayReadIt` holds that.

## Left

An aggregator that has just taken a shard up has no earlier headers. It counts a backlog that the asked agent does not report once that has kept coming for 10 seconds.
