# `terrace wait` returned over an unmended gap (17.3)

**Found by** a model checking a record of requests. After a restore, with the agent down, `wait` said "up to date". The planned query was then refused, and its graph lacked acknowledged writes.

**Cause.** `wait` took a complete round for proof that the summaries have every write. The store itself lacked some.

**Fix.** Only a round that finds every gap mended or cleared counts.

**Test.** `TestWaitOutlastsAnUnmendedGap`.

**Cost.** After any gap, `wait` takes at least 2 minutes. With a dead agent it lasts until an admin gives that up.
