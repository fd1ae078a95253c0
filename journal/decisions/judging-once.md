# Judging conflicts once, at a log's owner

## The problem

The first value of a series at a time must stay, so that merges never choose and an agent's copy can equal the store.
A prototype held a source until its record was durable. 200 writers on one source got 9.9 writes a second, against 1,950 on 200 sources, and all series with no source label are one source.
It also went by each source's newest time. If a ruler writes a host's `instance` while the host is cut off, its whole backlog is late: 240 hours of block reads for a region's hour, by estimate.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What does a write wait for? | The source's judge, only until the record is queued. Queued records count as stored. 200 writers get 1,775 writes a second on one source, and 1,847 on 200. | Holding the source until the record is durable |
| What makes a refusal or a repeat safe? | It appends a record too, which is behind all that it was judged against | Answering at once. The rival's record may never become durable, and the sender has dropped its own value. |
| When are blocks read? | If the sample is not later than its series' newest, and a header has its metric at that time. Two hours of the source's metrics are then cached. | For each late batch |
| Under what lock? | None. The trial is void, and runs again with what was read. | The judge's, which would stop the host's live writes behind its backlog |
| How is a series known? | By 128 bits, with random seeds | 64 bits; or its labels, which were most of the memory |

A day's backlog of a host is 288 writes. It read no block if it was new, one if newer samples were there, and 13 if all of it was repeats: 310 to 400, 410 to 450, and 610 to 800 ns a sample, with the cut.

## Beats

The owner adds a replica's beats after all refusals, so a replica never leads at a time for which it has nothing. Beats are all alike, so they are not compared with blocks, and a read merges any repeat.
A beat has only its target's labels. If an agent's source labels differ from the store's, a beat could belong to another source, in another log. Such a series is refused.

## Headers

Merged headers first kept up to eight sets of metrics each. A sender that deals a scrape out over several requests has another set in each, and that memory was not counted.
Changes whose spans agree to within 2 minutes are now merged, and equal sets are shared. A ruler's metrics and a late write still stay apart, since their spans differ.
