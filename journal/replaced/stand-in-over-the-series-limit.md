**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# On Cortex, an agent with over 100,000 series could not be stood in for

**Found by** reading, and reproduced on Cortex with the limit lowered to 50.

**Cause.** A stand-in read all of an agent's sources with one selector, and the shipped file stops a read at 100,000 series. Asking for fewer panes does not make the series fewer.

**Fix.** A read that is refused for its number of series is made in halves, up to six times over (`rawclient/parts.go`). The cut goes by one character of the label with the most values, so it also divides a single large host.
The two halves are a pattern and its complement, so no look-up that is wrong can lose a series. The audit's counts read in the same way.

**Tests.** `TestSourcesWithTooManySeriesAreReadInParts` and `TestCortexIsReadInPartsPastItsLimitOnSeries`.

**Cost.** Each such read is first refused, and each cut takes a look-up for every label. Nothing is remembered between rounds. Users' queries keep the limit.
