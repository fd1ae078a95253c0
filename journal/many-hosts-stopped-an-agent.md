# A write of thousands of shared hosts stopped an agent on Cortex

**Found by** the independent check of the clients.

**How it showed.** A ruler sent one series for each of 2,000 hosts that another agent writes, with the store 30 ms away. That agent then gave every sender a 503, also after a restart. There was no fault.

**Cause.** A write to a shared source is compared with the store before and after. Each host was a read of its own, one after the other. That outlasted the longest attempt, and each attempt began afresh.

**Fix.** Past 32 hosts, a selector names up to 200 hosts whose series are otherwise alike, if that makes fewer reads, and eight run at once (`rawclient/afar.go`). Only if that leaves over 2,048 reads does it name just the metric and the hosts.
The first fix always did the latter. Its independent check sent one of 600 series for each of 250 hosts, and the agent read all 150,000: 9 to 13 s for 2 to 5, and 100 MiB for 43 (`TestOneSeriesOfEachHostIsCheckedWithoutReadingTheRest`).
Selectors of many metrics and many hosts were not chosen: for a central sender's shard they would match most of those hosts' series. A longer attempt would outlast an agent's [flag](bug-two-values-on-cortex.md).

**Test.** `TestAWriteOfManyHostsIsCheckedWithinAnAttempt`. The finder's script now gets a 204, also with 10,000 hosts on loopback, and the next write is taken at once.

**Cost.** An agent holds up to eight answers at once for such a write.

**Left.** Past 2,048 reads, such a write still reads the whole metric of its hosts. The reads still number up to the fewer of a write's hosts and metrics. By arithmetic, about 6,000 of both at 30 ms would outlast an attempt again.
