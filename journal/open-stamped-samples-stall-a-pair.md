# Open: exporters that stamp their samples stall both replicas of an HA pair

**Found by** the independent check of the fixes to HA pairs. 3e0808c does not have it, in two runs.

**How it showed.** Two real Prometheus servers with four queues scraped 20 targets with churn, and three that stamp their samples, as cAdvisor does. With no fault, the newest stored `up` got 87 to 100 s old,
and requests timed out. It showed in 6 of 9 runs, and in none of 3 without stamps. No sample was seen to be lost.

**Cause,** by reading. Both replicas send stamped samples with equal times, so their target counts as twinned, as rules' output does. `twinDue` then holds a request for up to 75 s while the twin's sample is behind a held request.
Each replica leads some groups, so the holds can form a cycle.

**Fix.** None has been tried. Stamped samples have the same value on both replicas, so they should need no such hold.
The hold stays meanwhile: without it [rules mix a histogram's buckets](bug-rules-of-a-pair-mix-buckets.md) for good, which is worse than a delay.

**Test.** `test/known/clients/stamped-pair-stalls.py`, which is expected to fail.
