# A node that was short of memory closed new connections, health checks too

**Found by** the independent stress check, as requests with no status in two of its scripts.

**How it showed.** Clients got EOF in place of a 503. A liveness probe would have restarted a node that was only busy.

**Cause.** Health checks were exempt from the charge for requests, but not from that for their connection, which is made before the path is known.

**Fix.** Each port has 128 spare connections that need no charge, or 2.5 MiB. Each serves one request and is closed, so clients that keep connections cannot use them up.

**Test.** `TestANodeWithNoMemoryLeftSaysSoAndIsHealthy`.

**Cost.** None in ordinary running. Past 128 at once, connections are still closed.
