# Remote Read made Prometheus count a long series twice (9.3)

**Found by** a model testing the clients, with a day of one native histogram.

**Cause.** A series was cut into frames of 1 MiB, as the protocol allows. Prometheus's client takes each frame for a series of its own.

**Fix.** Clients other than Terrace's own get one frame for each series. The request is charged for it.

**Cost.** A series past the reader's limit on a frame now fails its read. That is `chunked_read_limit` in Prometheus.

**Test.** `TestPrometheusGetsALongSeriesInOneFrame`, which failed before.
