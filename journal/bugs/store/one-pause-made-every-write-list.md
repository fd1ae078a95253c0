# One pause made every write list the bucket (1.9)

**Found by** a model checking a record of clients' requests. With listings of 5 s, writes took 15 s for good after one pause of 6 s.

**Cause.** A look at the fence lists the manifests if the last began over 5 s ago. So each slow listing called for the next.

**Fix.** The time that a look's reads or listing also took the time before does not count. Counting from the end of the last look
would have been simpler, but would overlook a pause during a listing.

**Test.** `TestSlowListingsDelayOnlyTheFirstWritesAfterAPause` fails on 0.4.0. `one-pause-makes-every-write-list-the-bucket.py`
and its control now have a median write of under 0.1 s, and no refused query.

**Cost.** The guard against a lost claim can miss a takeover if two looks in a row are paused. A log that is called less than every 5 s
still lists at each call.
