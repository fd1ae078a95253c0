# A slow bucket stopped takeovers (1.8)

**Found by** a model checking a record of clients' requests. At 0.6 s a request, a dead owner's logs had not moved after 120 s.

**Cause.** A round of watching was five requests in a row, and one of over 3 s began the wait again. Reads of a log's status,
beats, pings and handovers had fixed time limits too, and each request began with a limit of 2 s.

**Fix.** A store remembers the pace of its reads, writes and listings, and those limits grow with it. A round's requests go side by
side. Every round that works counts, for at most 1.5 s, so a stall still proves little. A higher fixed limit would only have moved the cliff.
An owner rests after a beat for as long as beats steadily take, so that one with a very slow path of its own still seems silent.

**Tests.** `TestOnASlowBucketOnlyADeadOwnerLosesItsLog` and `TestOnASlowBucketAStoppingNodeHandsItsLogOver` delay each kind of request
by 0.1 to 5 s. 15 of their 32 cases fail on 0.4.0. `slow-bucket-never-moves-a-dead-owners-logs.py` now has all hosts written after 20 s, and its control after 18 s.

**Cost.** After a slow request, a lost one is noticed later. The status of a released log takes one more read.
The cluster's simulation and the history checker have no steady delays yet.
