# Scoped reads are left to prom-label-proxy

**Problem.** Teams that come from Mimir expect a data source with only their own series. The usual tool adds `team="a"` to every selector.
A summary without `team` cannot serve that matcher, so every planned panel went to raw behind the proxy. The test shows that first.

| Option | Verdict |
|---|---|
| Tenants, or scoped logins, inside Terrace | Not built. Every route would need a proof of secrecy: look-ups, Remote Read, rules, status, the console and errors. |
| `filters: [team]` in each query | It worked already, but only in query files, and dashboards are the main input. |
| A setting of the cluster | Not built. It would charge every owner for the label, and need a new record in the catalog. |
| `plan install --keep-label` | Chosen. The importer adds the label to each query's filters, so no format, call or node changes. |

The label is a filter and is not pinned, so one install serves one team, several, and readers without the proxy. It is also written into the
form that the report binds, so `plan check` says when the matcher cannot be served.

**A leak of our own.** The test sends every filtered path its parameters in the URL, in a URL-encoded body and in a multipart one.
The third showed other teams' series. Terrace parsed multipart bodies for all parameters, because Prometheus takes `query` from one.
Prometheus never takes `match[]` from one, so the proxy does not look there, and selectors are a union. Such a request now gets a 400.
Ignoring the selector, as Prometheus does, would have widened a look-up without a word.

**A leak of the proxy's.** Version 0.16.0 leaves an aggregation's parameter alone. The study read that in its source. The test now reads
another team's value with `quantile(scalar(...), ...)`, before Terrace and before Prometheus. So the manual promises no secrecy.

**Tests.** `TestAProxysMatcherIsServedFromSummariesThatKeepItsLabel` compares six shapes with the same proxy before Prometheus.
`TestWhatAProxyHides` holds the manual's lists to the facts. Grafana was not run.
