**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A write of thousands of shared hosts stopped an agent on Cortex

**Found by** the independent check of the clients.

**How it showed.** A ruler sent one series for each of 2,000 hosts that another agent writes, with the store 30 ms away. That agent then gave every sender a 503, also after a restart. There was no fault.

**Cause.** A write to a shared source is compared with the store before and after. Each host was a read of its own, one after the other. That outlasted the longest attempt, and each attempt began afresh.

**Fix.** Past 32 hosts, a selector names up to 200 hosts whose series are otherwise alike, if that makes fewer reads, and eight run at once (`rawclient/afar.go`). If that leaves over 128 reads, a selector joins as few hosts of a metric as keeps to that number, and lists the values of their other labels.
The first fix always named just the metric and 200 hosts. Its independent check sent one of 600 series for each of 250 hosts, and the agent read all 150,000: 9 to 13 s for 2 to 5, and 100 MiB for 43 (`TestOneSeriesOfEachHostIsCheckedWithoutReadingTheRest`).
The second did that only past 2,048 reads. Its check sent 2,000 hosts that each had a `pod` of their own, 40 ms from the store, and the agent stopped again.
Selectors of many metrics and many hosts were not chosen: for a central sender's shard they would match most of those hosts' series. A longer attempt would outlast an agent's [flag](bug-two-values-on-cortex.md).

**Test.** `TestAWriteOfManyHostsIsCheckedWithinAnAttempt`. The finder's script now gets a 204, also with 10,000 hosts on loopback, and the next write is taken at once.

**Cost.** An agent holds up to eight answers at once for such a write.

**Left.** A selector of n hosts can read n series of each, or more if they differ in several labels. The reads still number up to the fewer of a write's hosts and metrics. By arithmetic, about 6,000 of both at 30 ms would outlast an attempt again.
