# An HA pair with many targets in one group mixes a histogram's buckets

**Found by** the independent check of the fixes for HA pairs, at 1866e9b, in 3 of 3 runs of two real Prometheus servers.

**How it showed.** With 30 or more targets under one `host` and job, and series that come and go, part of the other replica's scrape was stored: two buckets of five, for example. It took no fault.

**Cause.** Not established. The guess is that `mostFates` is for the whole group, so a scrape's fate is forgotten between its parts.

**Fix.** None has been tried, and it has no test yet. It was not run again after 64204a4, which mended two other finds of that check.
