# An outage of the bucket outlasted itself, and a throttle made nodes ask faster (30.8, 30.9)

**Found by** two models testing the store, one behind a proxy that swallowed requests for 35 s, and one with MinIO's reply to too many requests.

**Causes.** A request's time limit doubles with each attempt, up to 64 s, to allow for a slow bucket. An owner waited that out after the bucket was back, and did not beat meanwhile.
A watcher's requests end after 15 s, so it recovered first, and deposed the owner.

The pause after a throttle went by Amazon's codes, and MinIO says 429. Each level above repeated a refused request, so even `SlowDown` brought more requests than in health.

**Fix.** Both are in the S3 client, below all that retries.

- After 16 refusals in a row, one request is sent each 200 ms. The others wait for up to a second, and the first answer releases them.
- A bucket that answers nothing is probed every 2 s, on a new connection. After two failed probes, the first quick answer ends all older requests, which are then repeated.
- A 429, `SlowDownRead` and `SlowDownWrite` count as throttles.

**Tests.** `TestABucketThatIsAwayIsAskedLittleAndUsedAtOnceWhenItIsBack`, `TestEachServersThrottleIsPausedFor`, `TestARequestThatAnOutageSwallowedIsRepeatedOnceThatEnds` and `TestASlowRequestIsNotTakenForALostOne`.

**Options not taken.** Shorter time limits would never learn the pace of a slow bucket. Ending a request whenever a later one is answered would starve a large upload.

**Cost.** A silent bucket gets a read of an absent key every 2 s from each raw node.

**Wrong guess.** The first probe was a `HeadBucket`. The proxy that showed the bug answered that itself, so no probe ever failed, and the owner was still deposed.
A turn to probe was also skipped if it fell between two attempts, so a short outage did not count as one. Its test then failed 85 runs of 1,000.
The first mend probed then whatever the last reply, which added a request to a throttled bucket.

**Not covered.** An outage that swallows writes while reads are answered still waits out the time limits: `TestAnOutageThatSwallowsOnlyWritesDoesNotOutlastItself` is marked.
