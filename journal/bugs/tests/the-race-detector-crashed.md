# The race detector crashed in a test of the controller

**Found by** a run of CI. `TestAfterTheLogGoesBackItsQueriesAreServedAgainAndTheLostOnesCanBe` ended with "ThreadSanitizer: CHECK failed", and no report of a race.

**Cause, by reading.** Under `testing/synctest` the detector can crash on a timer that is due at once. Go's issue 78156 has such a crash. `await.Sleep` avoided those timers, and three calls of `time.After` did not.
One serves a call that follows the catalog and does not wait, as the controller's tests make.

**Fix.** Those three use `await.After`, which makes no such timer.

**No test shows it.** It was seen once, so this cause is likely, and not proven.
