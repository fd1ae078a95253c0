**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Floats among native histograms kept Cortex from compacting

**Found by** the model test of the store's client, and reproduced by the independent check of Cortex.

**How it showed.** The history of 100 series that mixed floats, histograms and staleness markers was loaded out of order. A replica's compaction failed with "chunk maxT is less than minT". A start compacts too.

**Cause.** When Prometheus 0.308 merges overlapping chunks, it does not clear the variable that says a histogram has begun a new chunk. A float that follows is put in a chunk that is then dropped, and the histograms' is listed twice.
Later versions clear it, and no later Cortex is out.

**Fix.** A chunk has one type, so chunks of two types overlap only if a sample of one lies between two of the other. An agent refuses a series of a request that would cause that, with a 400 (`agent/types.go`).
One change of type in 51 hours is taken, in any order. A staleness marker that comes alone gets its series' type from the agent's copy. Before, that was remembered only in memory.

The sample store answers from its digests, and only for metrics that have histograms, and samples that do not simply continue their series.

| Not chosen | Why |
|---|---|
| Refuse only late samples | A resend, or a replica with a gap, makes live ones overlap too. |
| Store the other type in a twin series | Cortex's own API would no longer show series as they were written. |
| Put a staleness marker before each such float | It stores a sample that nobody wrote. |

**Tests.** `types_test.go` in `internal/role/agent` and `internal/storage/samples`. The check's script holds: 840 of its samples are acknowledged and kept, the other requests are refused, and no compaction fails.

**Cost.** On Cortex, a series that goes from floats to histograms and back is refused for up to 51 hours (`TestASeriesMayChangeItsTypeTwiceOnCortex`, expected to fail). An agent's first write reads all the digests of its copy.

## A series that the agent's copy lacks

An agent does not know what others wrote to a series, nor its own past while it refills. It then asks the store (`agent/storedtypes.go`), in its [turn](bug-two-values-on-cortex.md).

Reading two days of each series for each write is out of the question, and Cortex's index knows no types. So every agent lists a metric in the store before it stores a native histogram of it, and again each hour.
Only series of listed metrics are read: 2 minutes round the write, and further only if that finds nothing, or both types.

**Tests.** `TestTwoAgentsDoNotInterleaveASeriesTypes` and `TestASecondAgentDoesNotInterleaveASeriesTypes`, and `TestTwoAgentsOnCortexDoNotInterleaveTypes` in `test/cluster`.

**Cost.** One push an hour for an agent with native histograms. A write to a source that is shared or being refilled makes one more read of markers, and one of its series that have listed metrics.

A turn with histograms excludes other samples of their series at any time. So if an agent dies in one, [writes of those series wait](dead-sharer-stalled-other-hosts.md) for 45 s.

**Left.** Writes that pass no agent, and histograms that only an earlier release has written. `test/known/cortex/direct-mixed-types-break-the-ring.py` shows a failed compaction, and no lost sample.
It passed until its histograms had resets: the float must follow a histogram that has begun a chunk. A read that needs the bucket is skipped if it fails, since writes must not depend on that.
