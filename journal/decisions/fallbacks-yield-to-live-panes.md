# The queries of late summaries yield to live panes (25.1)

## The problem

After a bucket's outage, 200 agents at the ordinary 50 queries a second did not recover: 58% of queries were still refused five minutes later.
In a control whose queries could not fall back to raw samples, the summaries were fresh within 90 s.
Being late made more work. A planned query that lacked a pane went to the raw nodes, with an allowance of 16 calls for each engine,
whatever their state. In one profile those calls took 69% of the raw nodes' time, and answered 5% of the queries.
The earlier fix had only made that allowance smaller.

## Options

| Option | What is known | Outcome |
|---|---|---|
| A smaller allowance for each engine | The sum grows with the engines, and any allowance fills a small store. | Rejected |
| An engine refuses all wide fallbacks while any summary is late | A prototype. Fresh after 75 to 90 s in one run, against 105 s or more. | Rejected. With the aggregators down, the store is idle and could answer everything. One summary that stays late would also stop the fallbacks of all others. |
| A tenth of each raw node's time, by a token bucket | Not built | At fleet size one fallback costs more than the bucket holds, so it is zero with wasted work. It also needs a fraction that nothing derives. |
| A raw node looks at its own use of the processor | Not built | A process does not see the cores that its neighbours take. |
| The request says that its summaries are late, and the raw node says whether panes need it | | Chosen. Each side states a fact that only it has. |

A raw node counts as needed for 20 s after it has read samples for a stand-in or an agent, or a write has waited 100 ms for a core.
Requests that yield are then refused, and those under way end at their next batch. A large fleet always has some stand-in,
so there the budget is simply zero while a summary is late. An engine remembers a refusal, so that requests for drawing do not ask again.

Whether a summary is late is read from its coverage by each request, and nothing remembers it. A summary that is being built is not
late, since it has no panes before those that it lacks. So after a restore or the loss of both holders, graphs still come from raw.

A rollout's history waits while any summary that serves is late, and `auto` takes up no new query. The wait is bounded, since the rollout
may be the edit that removes a summary which is too heavy.

The figures are in [the entry on what followed](newest-pane-first.md#measured).

Work that has no dated answer to turn to is not refused. It has [the spare cores](spare-cores.md).
