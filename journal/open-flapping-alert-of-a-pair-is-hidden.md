# Open: an alert that both replicas have is hidden if it fires again before the leader's queue delivers

**Found by** the independent check of the fixes to HA pairs, with scripted senders. 3e0808c does not have it, and a real pair with no delay did not show it.

**How it showed.** On both replicas an alert fired, resolved 5 s later and fired again 5 s after that. The leader's queue was 13 s late. `ALERTS` lacked the first firing, with no warning.

**Cause,** by reading. `ripenOutvote` ends a series that the leader's evaluation lacked. It goes by `shared` and `since`, which keep only their newest values, and the second firing has overwritten both.

**Fix.** An earlier one mended the case of a single firing. None has been tried for this one.

**Test.** `test/known/clients/flapping-alert-of-both-is-hidden.py`, which is expected to fail.
