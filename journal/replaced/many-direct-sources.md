**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Over 500 direct sources turn summaries off

**Found by** reading. **Open.**

**How it shows.** While more than 500 hosts write straight to the store, every query is answered from raw, or refused if that is too slow. No answer is wrong.

**Cause.** A stand-in reads each such source from the store in every round, so their number [is bounded](direct-writes.md).

**Tried: no bound.** The embedded store, the cluster and the load shared 4 cores of a busy AMD EPYC. Hosts had 100 series, and the dashboards sent 231 queries in 45 s. Each row is one run, and values were not checked.

| Hosts | Bound | Answered | From summaries | Acknowledgement of a write, median |
|---|---|---|---|---|
| 3,000 | None | 231 | All | 5 to 19 ms |
| 10,000 | None | 36 | 1 | 19 s, with 8,300 hosts waiting and 18,000 retries |
| 10,000 | 500 | 83 | None | 1.5 to 1.7 s, with no retry |

Without a bound, stand-ins take the store from its writers and summaries still do not serve. Senders that fall behind drop samples, so that is the worse failure.
A higher bound would serve more fleets, but a source never changes shard, so each one taken in stays in the wrong region once it has an agent. The bound is unchanged.

**Test.** `TestSummariesServeAnyNumberOfDirectSources`, which is expected to fail.
