**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An HA pair with many targets in one group mixed a histogram's buckets

**Found by** the independent check of the fixes for HA pairs, at 1866e9b, in 3 of 3 runs of two real Prometheus servers.

**How it showed.** With 30 or more targets under one `host` and job, and series that come and go, part of the other replica's scrape was stored: two buckets of five, for example. It took no fault.

**Cause.** A group remembered 128 scrapes, for all its targets together, and one target's scrape could pass for another's.

**Fix.** Scrapes are remembered for each target.

**Test.** The story "many targets" of `TestATargetLooksAsOnOneOfTheServers` in `internal/role/agent/replicas` has 40 targets, and judges each by what its servers scraped.
Two real servers with 40 targets (`test/known/clients/real-replicas.py many`) had none of 5,856 histograms wrong. That script does not show the bug at c6ea293 either, so it confirms little.

**Cost.** Up to 256 scrapes of each replica for each target, for 5 minutes.
