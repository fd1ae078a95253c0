# A target behind a Unix socket was scraped over TCP

**Found by** the independent check of clients and connectors, at edd7e59.

**How it showed.** A target had `__unix_socket__`. The agent dialled its `__address__`, and stored another exporter's values under its labels, with `up` at 1.

**Cause.** The agent gives scrapes a dial function that charges each page to its memory. That replaced the one which Prometheus makes for a socket.

**Fix.** The agent wraps whichever dial function a client has. The library has no option for that, and a dial function is not told its target, so `dial.go` makes the option by reflection.

**Test.** `TestATargetBehindASocketIsScrapedThere` in `internal/role/agent/scraper`.

**Cost.** It rests on an unexported field of `prometheus/common`. If that is renamed, every test that scrapes fails.
