# A slow bucket refused installs and raw queries (12.3, 12.4)

**Found by** a model checking a record of requests on a bucket. At 1.5 s a request, 4 of 5 installs failed, and status said that logs took no writes. At 4 s, 21 of 22 raw queries were refused.

**Cause.** The fix of 1.8 let the raw nodes' own time limits grow with the bucket's pace. Those of all their callers stayed fixed: 2 and 4 s in controllers, 7 s for a query's probe, 10 s in aggregators, and 15 s in agents.

**Fix.** A call that has waited for a second already asks who owns the log. That reply now states the bucket's steady pace, and the client adds five requests' time to each limit.
Controllers space their heartbeats by it too. At first they did not, and at 5 s a request installs still timed out behind heartbeats.
The first limit for an install allowed for one attempt, and the test then failed now and then: each step of an earlier rollout makes an install begin again. At 5 s a request one took 71 s to 7 minutes.
Higher fixed limits would have slowed the answer to every real outage. Stating the pace in ordinary replies would not work, since those are the ones that time out.
Status now says of silent logs only that they do not answer.

**Test.** `TestASlowBucketOnlyCostsTime` delays each kind of request of a simulated cluster by 0.1, 1.5 and 5 s. Five of its 12 cases failed before.

**Cost.** On a slow bucket, a dead raw node or leader is given up later: a leader after 10 s and 15 requests' time. That lasts for up to 2 minutes after the bucket is fast again.

**Left.** Calls that begin before a node has learnt the new pace may still time out. The limits of rules stay at 30 s, and those of an install's measurements and vetoes stay fixed too: at 5 s a request it is admitted with a note that aggregators were not heard.
