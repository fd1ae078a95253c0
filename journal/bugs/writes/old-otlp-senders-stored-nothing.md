# Old OTLP senders got 200, and nothing was stored (1.12)

**Found by** a model comparing the code with the collector's source, and shown by one testing the clients.

**Cause.** Old senders put their metrics in field 1000. `pmetric.ProtoUnmarshaler` reads that and leaves it aside.

**Fix.** Requests are decoded by `pmetricotlp.ExportRequest`, as in Prometheus.

**Test.** `TestOTLPTakesTheFieldOfOldSenders`, which failed before.
