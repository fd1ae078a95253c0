**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A label value that one replica alone saw counted beside its successor

**Found by** the independent check of the fixes to HA pairs.

**How it showed.** Two Prometheus servers scraped an info series whose state was `draining` for 3 s now and then. Each had one series at every moment. Terrace had two, so a count read 2 and a join failed, for good.

**Cause.** A replica ends only the series that it has seen. The one that saw `draining` ended it at its next scrape, and the other had begun `running` again before that.
Also, a marker that came after the leader's next sample was dropped, though the series that began with it was stored.

**Fix.** The marker is stored a second time, at the other replica's scrape, if that scrape began a series of the same metric and instance, and 10 s later that replica has still not had this one. A marker from a scrape that the target answered is always stored.

**The first version ended series early**, as the independent check of this fix showed with real servers. It asked only whether the other replica had sent the series at that very time, and remembered two times.
So another target's scrape in the same group, or one failed scrape of the leader, moved the markers of series that both had. Now a series that the other has had lately is left alone: `TestASeriesThatBothServersHaveEndsNoEarlier`.

**Rejected.**

- Dropping the short value: no other sample stands for it.
- Ending it as soon as the other's scrape comes: a request does not say that a scrape is complete, so a series in a slower queue would be ended too.
- Holding the other's scrape until the marker comes: with one queue, the sample that would settle it can be behind the one that is held.

**Tests.** `TestAStateThatOneServerSawEndsAtTheOthersScrape` in `internal/role/agent/replicas` has four states, and failed in all 12 seeds before. It passed 312. With two real servers, the case that showed the bug had no wrong point.

**The second version waits for no marker.** The first needed the marker of the replica that saw the value, and memory. Now each replica's first sample of a new series is stored, so the store shows which scrapes lack it.
A scrape is complete when it has as many samples as its `scrape_samples_post_metric_relabeling` says, and the value is ended at once. A later process finds the rest of the work in the store.
`TestAShortStateEndsAsSoonAsTheNextScrapeIsIn` and `TestAShortStateIsEndedByTheNextProcess` show those.

**What remains.** Until all of the scrape has come, the value counts twice, and answers over that time are then right. If the sender drops some series, only 10 s of silence shows that:
`TestAShortStateNeverCountsBesideTheNext` is marked as expected to fail. A marker cannot be taken back, so it cannot be written sooner. Targets that share an instance wait for the value's own marker.

**Cost.** One more staleness marker, which is a late write.
