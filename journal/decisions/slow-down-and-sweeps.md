# Backing off at SlowDown, and spreading the sweeps

**Problem,** found by reading. Amazon S3 answers a burst with `SlowDown`. The client repeated such a request four times within 200 ms each, and the log repeated that six times.
A node's logs open together, so they all rolled up and listed the bucket in the same second of each minute.

| Option | Outcome |
|---|---|
| A longer pause after every failure | Not built. Acknowledgements wait for these pauses, and most failures pass at once. |
| The SDK's adaptive rate for the whole client | Not built. It would hold up the fence's looks and the beats behind sweeps, and could depose a healthy owner. |
| A pause of 250 to 500 ms that doubles, only after a throttle | Chosen |
| A random start for each log's timers | Not built. Sixteen logs would still collide, and the log's number spreads them evenly. |

The first version shortened only a log's first wait. The checkpoint that follows an opening woke the sweep at once, and all logs were in step again, as the test showed.

**Tests.** `TestABucketThatSaysSlowDownIsAskedLessOften` and `TestTheLogsOfANodeSweepAtDifferentMoments` both failed before. Neither ran against a real bucket that throttles.
