**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# An agent commits one batch at a time

## The problem

A write costs a log sync and a round trip to the raw store, and Prometheus sends from many shards at once. Readers
follow a member by position, so its markers must become visible in order. If a later marker arrived first, a stand-in
would move its cursor past the earlier one and never see it.

## Options

Measured with `BenchmarkWrite/shards`: 30 senders of 50 samples each, a real log and sample store, a raw store that
takes 2 ms, two processors, three runs.

| Option | Samples a second |
|---|---|
| One request at a time (`groupSamples = 1`, at b38751b) | 16,200 to 17,000 |
| One batch at a time, of all the requests that are waiting | 165,000 to 170,000 |
| Several batches in flight, with markers in order | Not built |

Grouping is ten times faster, and over a thousand times the 125 samples a second of a typical host. It has no timer,
so a lone request waits for nothing. Overlapping batches would need conflict checks against samples that are neither
stored nor refused, and would leave many batches in doubt when the store fails. With one, the backlog is bounded by
construction: later writes get 503, and their senders keep them.

The price is that a batch which the raw store neither takes nor refuses stops all of that host's writes.

## The collector's setting

An agent should stay under 0.5% of a core and 32 MiB. Two clusters ran side by side with about 1,500 series on each of
three agents, 6 hours of history and 70 summaries, measured for a minute on a busy machine.

| `GOGC` | Share of a core | Private memory |
|---|---|---|
| 100 | 0.46 to 0.50% | 24 to 30 MiB |
| 50 | 0.62 to 0.71% | 14 to 19 MiB |

The guess was that an agent allocates too little for the setting to cost any time. It was wrong: at the time only
the default met both limits. The setting went to 50 once evaluation was cheaper (`agent-cost.md`). In a profile, evaluating panes took 81% of the time and committing 6%.
