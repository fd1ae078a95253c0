# On a slow bucket, a new raw node got no log (bug 12.2)

A model checking a record of requests found it. At 1.1 s for each request to the bucket, a raw node that started never got its share.

**Cause.** A node gives a log only to one that answers its question within 1 s, and that one first writes to the bucket.

**Fix.** The wait grows with the bucket's pace, as the wait for a handover does. A stopping node asks the same question of its successors.

**Test.** `TestOnASlowBucketANewNodeGetsItsShare`.

**Cost.** A stopping node waits for a dead successor for the time of two more requests.

A stopping node also had one time limit for finding successors and for handing over, so slow listings could use it up. `TestOnASlowBucketAStoppingNodeHandsItsLogOver` failed in 5 of 40 runs. Each step now has its own limit.
