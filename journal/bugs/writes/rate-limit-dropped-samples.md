# `rate_limit` made senders drop samples

**Found by** the independent check of clients, with a real Prometheus.

**How it showed.** With `rate_limit` in an agent's `--web-config`, a scrape's burst of requests got 429s. Prometheus does not retry those, so the samples were never stored.

**Cause.** The limit belongs to Prometheus's toolkit, which answers before Terrace's handler runs. The promised interface keeps 429 for the store's series limit.

**Fix.** For writes, a 429 that the toolkit sends becomes a 503. The toolkit wraps the handler and starts serving in one call, so the outer wrapper is put on in the server's `BaseContext`.
A write that gets through is unwrapped again, and the store's own 429 stays.

**Test.** `TestAWritePastTheRateLimitIsRetried`. The first script passes.

**Cost.** None.
