# Summaries kept a pair of native histograms that Prometheus drops at a reset

**Found by** the independent check of the clients.

**How it showed.** After a process had restarted, `sum(histogram_count(h - h offset 30s))` was 40 from summaries, with an error of 0, and 20 from raw and from a Prometheus server.

**Cause.** Below a function that needs no buckets, the Prometheus engine marks each sample as a reset or as none, by the one that it read before. Its `+` and `-` drop a pair whose marks differ.
Panes have no such marks, and cannot: which sample was read before depends on the steps asked for.

**Fix.** Such a query is raw, and `plan check` says why. A rate is a gauge and has no mark, so `histogram_count(sum(rate(a[5m])) + sum(rate(b[5m])))` is served as before.
The test of that showed a notice about merged custom bounds under `histogram_count`, where Prometheus has none. It is now taken back.

**Test.** Three more queries of `TestRandomHistogramsGetPrometheusAnswers`.

**Cost.** The rule goes by the query's text, so `absent(sum(a) - sum(b))` over floats is raw too.
