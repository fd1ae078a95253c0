# A follower's reload ended the leader's series (3.1)

**Found by** a model testing the clients: a sum of 20 read 4 when the vmagent that did not lead was reloaded.

**Cause.** `endings` took the time from the follower's last sample to its marker for the series' interval. A reload's marker can come a second after a sample, and the leader then seemed overdue.

**Fix.** The shown copy is judged by its own interval: the shorter of its last two gaps.
The property test found the same mistake in `fill`. A follower with a shorter interval filled in between a healthy leader's samples, all the time. That now uses the longer of the two intervals.

**Test.** `TestAFollowersReloadChangesNothing` failed in 69 of 100 worlds before, and in none now. pair-followers-reload-hides-leaders-series.py passes, with its control.

**Cost.** Plans are of version 6, so summaries are built again after an upgrade.
