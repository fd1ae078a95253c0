# Series past a limit get a 400

## The problem

With the store at its series limit, a sender with 50 known series gained one more. It sends its batches in order and repeats all but a 400, as vmagent does.
Its next batch got a 429 for ever, so none of its later scrapes arrived. The limits of an agent, and the cluster's limit on sources, answered 503, which stops Prometheus too.

## Options

| Answer | Prometheus | vmagent |
|---|---|---|
| 429 | Drops the request and goes on, unless `retry_on_http_429` is set | Repeats it, and sends nothing else |
| 503, [as an agent's limit did](../bugs/writes/bug-429-for-an-agents-limit.md) | Repeats it, and that queue stops | The same |
| 204, with the new series dropped | Goes on, but a 2xx would no longer mean that the store has the samples | The same |
| 400, with the rest stored | Goes on, and logs the series | The same |

400 was chosen, at all four limits: the store's series, an agent's series, an agent's sources, and the cluster's sources.

## A 400 loses data, so the series must really be new

Changing only the status would have dropped known series. An agent remembers series for 17 minutes, so at its limit it took for new a series that is scraped less often,
one that moved from another agent, and a repeat of an old batch. A store that has shed its head remembers none.

| Option | Why not |
|---|---|
| Have agents remember an hour | It takes more memory under churn, and still misses moves and old repeats. |
| Admit known series past the limit | A fleet's series could move to one agent, and take it past its ceiling. |

So a node looks up in the store the series that it is about to refuse. Those that have a sample in the last hour, or since the oldest refused one, get a 503, and so do all if the read fails.
That costs one read for each request that has a refusal, and nothing otherwise. `TestAFullAgentRefusesNoKnownSeriesForGood` covers it.
