# The console and status in an outage (26.1)

## The problem

Someone paused the nodes of a demo cluster one after another, with the console open. Eight things that it said were false or useless. Nearly all had one
cause: a figure that could not be known was shown as zero, or as it last was.

## The decision

What cannot be known is shown as unknown, and what was last known has its time.

| It said | Why | It says |
|---|---|---|
| "0 of 3 agents ready", "No aggregator reports" and "History 0%", with the store paused | No round reaches the aggregators, and no pane is under a minute old. | That the agents' readiness and the history are unknown. Aggregators count by their own reports. |
| "0 late" and 0 agents, from a controller that had never been asked before the outage | It had never read the table of writers. A test of the other fixes found this. | Unknown |
| "Lag 2.1 s", on a graph that had been open for six minutes | That was its lag when it came. | The answer's age, once that is a minute past its refresh |
| "Queries and writes need none", with the store and the controllers paused | It lost the last status. | That the state of writes is unknown, and what it last was |
| That each controller "is not serving", in a status that one had just served | The pings had timed out before it resumed, or it had yet to read the catalog. | Nothing, after a second ping. Or that it is up, and takes no installs yet. |
| "Loading…" on the page of series, for good | That call alone did not watch for a silent store. Nor did the one for metadata. | The store's silence |
| "no controller can serve", for a search of hosts | The client gave every refusal that prefix. | That a controller answers, and the store does not |
| "has not answered for 7s or more", 80 s into the outage, and then internal details | The text had the probe's timeout. | The time since the first probe of this silence. A dated answer's warning says no more. |
| "Add it to a query file", of a query that was being built; "Rewrite…", of a range too old or in the future | The advice goes by the engine's reason, which did not tell these apart. | Advice for each |

A follower could read the table of writers each minute, and so know more in an outage. At 40,000 agents that is a steady cost for a rare gain, so it says "unknown".
The console's tables are now requests for drawing, as its graphs were, and so get dated answers.

Not tried: an outage of only some logs, and a rollout that lasts minutes.
