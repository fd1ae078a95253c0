# A mistyped selector passed a reload, and ended all of a job's scrapes (bug 33.12)

A model that compared the agent with Prometheus found it. With `label: "app: shop"` the reload succeeded and every target went. Prometheus refused the file and scraped on.

**Cause.** The agent passed both selectors to the API server unparsed. An `api_server` with no scheme loaded too, and could never be called.

**Fix.** Both selectors go through Kubernetes's own parsers, as in Prometheus, and `api_server` must be an HTTP or HTTPS URL.

**Test.** `TestOptionsThatAreLackingAreRefusedByName`.

**Left.** As in Prometheus, a field that pods cannot be selected by is found only by the API server.
