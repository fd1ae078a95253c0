# A shorter interval paged for the past (11.11)

**Found by** a model testing the rebuilt ruler.

**How it showed.** An edit from 1d to 1h paged for times up to 47 minutes before.

**Cause.** The group went on from its last time, and so the newest time of the new interval was due at once.

**Fix.** After such an edit the group begins with the install, as a new one does.

**Test.** `TestAShorterIntervalDoesNotPageForThePast`.

**Cost.** None.
