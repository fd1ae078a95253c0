# One pause of the bucket slowed a later takeover (20.11)

**Found by** a model testing [the fix of 12.3](slow-bucket-refused-installs-and-queries.md), which caused it. The bucket paused for 25 s.
Ten seconds later the leading controller was killed, and the takeover took 37 to 55 s in place of 10.

**Cause.** Time limits grow with the bucket's steady pace, which was the shorter of its last two requests. One pause holds up many requests at once, so both were long.

**Fix.** A request counts towards that pace only if it began after the last one that counted had ended. In one run of the same scene the takeover took 8 s.

**Cost.** Limits follow a bucket that has become slow one request later.

**Test.** `TestOnePauseOfTheBucketIsNotItsSteadyPace`, which failed before.
