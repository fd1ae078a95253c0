# `absent` kept a label that Prometheus drops (3.16)

**Found by** a model testing answers, with `absent(x{a!="1",a="1"})`.

**Cause.** `absent` goes by the order of the matchers, and a Prometheus server's storage sorts the query's own matchers in place before that.

**Fix.** `dialect.Parse` gives the matchers under `absent` and `absent_over_time` that order, for every path.

**Tests,** seen to fail without the fix: `TestAbsentHasTheLabelsThatAPrometheusServerGives`.
