**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Over 500 direct sources turn summaries off

**Known from** [the design for direct writes](direct-writes.md). **Not fixed. The options were argued, and none was built.**

**How it shows.** While over 500 sources are written straight to the raw store, every query goes to raw, and is exact or refused. Status names the cause, and `terrace wait` fails.

**Why there is a limit.** A summary that left those sources out would be wrong. Only the store has their samples, so a stand-in must read each in every round, at the measured 80 ms a host.
With a round every 10 s, that is 4 cores of the store for 500 hosts, and 320 for 40,000, whose writes take about 150.

| Option | Why not |
|---|---|
| No limit | Stand-ins would take the store from the senders, and summaries would fall behind all the same. |
| A limit on series in place of sources | It helps thin sources, and leaves the same edge further out. Each 50 sources also add a shard for good. |
| Fence only the summaries that read the strays' metrics | It helps a few senders of other metrics. Hosts that were pointed at the store have the planned ones. |
| Have an agent copy and own them | Each write would still be read from the store once, and on Cortex nothing says what was written. |

**Test.** `TestAnyNumberOfDirectSendersLeaveSummariesOn` in `internal/role/controller`, marked as expected to fail.
