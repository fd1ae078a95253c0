# A label value that one replica alone saw counted beside its successor

**Found by** the independent check of the fixes to HA pairs.

**How it showed.** Two Prometheus servers scraped an info series whose state was `draining` for 3 s now and then. Each had one series at every moment. Terrace had two, so a count read 2 and a join failed, for good.

**Cause.** A replica ends only the series that it has seen. The one that saw `draining` ended it at its next scrape, and the other had begun `running` again before that.
Also, a marker that came after the leader's next sample was dropped, though the series that began with it was stored.

**Fix.** The marker is stored a second time, at the other replica's scrape, if that scrape began a series of the same metric and has not brought this one after 10 s. A marker from a scrape that the target answered is always stored.

**Rejected.**

- Dropping the short value: no other sample stands for it.
- Ending it as soon as the other's scrape comes: a request does not say that a scrape is complete, so a series in a slower queue would be ended too.
- Holding the other's scrape until the marker comes: with one queue, the sample that would settle it can be behind the one that is held.

**Tests.** `TestAStateThatOneServerSawEndsAtTheOthersScrape` in `internal/role/agent/replicas` has four states, and failed in all 12 seeds before. It passed 312. With two real servers, the case that showed the bug had no wrong point.

**What remains.** The value counts twice until 10 s after its marker has come, and answers over that time are then right. If the agent restarts in that time, it stays.

**Cost.** One more staleness marker, which is a late write.
