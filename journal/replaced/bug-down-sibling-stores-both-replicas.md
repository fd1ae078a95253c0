**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A target that was down beside a live one had both replicas stored

**Found by** the independent check of the fixes for HA pairs. Storing scrapes whole caused it.

**How it showed.** Two targets shared a job and an instance, as a kubelet's do, and one was down. `sum_over_time` of a steady gauge of the other read 119 and 123, for 100 on each server.

**Cause.** A scrape that begins a series is stored whole if the replica's last scrape failed, since the target is then back. Scrapes are known by instance, so the sibling's failure counted.

**Fix.** It does not count if the instance has several `up` series. A target that is back is still taken by its `up`.

**Test.** `TestATargetThatIsDownBesideAnotherAddsNoScrapes` in `internal/role/agent/replicas`.

**Cost.** None.
