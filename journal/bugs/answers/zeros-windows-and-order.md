# The sign of zero, a window's fraction, and unsorted instants (3.12)

**Found by** models testing answers and the record. `1 / quantile(0.5, -debt)` was +Inf for -Inf. `rate(x[42.8579])` was 2e-5 too high. Instants from the Prometheus engine came in the order of the logs.

**Cause.** A sketch had one bucket for both zeros. Inputs were printed with whole milliseconds. Nothing sorted that engine's vector.

**Fix.** Negative zero takes bucket -1. Only the least negative float could fall there, and only at scale 0, so the bytes of a sketch keep their layout and saved ones still read within their bound. Such a window is printed in seconds. The vector is sorted unless the query orders it.

Sending each division by a sketch's zero to raw was rejected: idle services make that common.

**Tests,** seen to fail without the fix: `TestAQuantileKeepsTheSignOfZero`, `TestAWindowKeepsItsFractionOfAMillisecond` and `TestAnInstantFromThePrometheusEngineIsSortedUnlessItsQueryOrdersIt`.

**A rest,** found later by a model testing the clients. An anchored window, or a subquery of a join, was still cut, and 5e-6 off. Agents print those parts with Prometheus's printer.
`dialect.Text` now puts the fractions back. `TestAWindowIsPrintedWithItsFractionOfAMillisecond` failed without that.
Handing the engine a tree in place of text would end such bugs for good. It was begun and dropped, since the rule for ties is applied as the engine parses.
