# A restore left a hole in recorded series, with no warning (32.12)

**Found by** a model that followed the manual.

**How it showed.** `store clear-gap` and `terrace wait` had both returned. Recorded series lacked their points since the backup for 89 s more, and answers had no warning.

**Cause.** Rules record again only once the samples are back, which is when the gap's own warning can end. Nothing waited for mends.

**Fix.** A group's mark passes a gap only once the group has been mended for it, after the groups that it reads. That fact is stored, so it outlasts a takeover.
Every engine asks the others for their marks while any is behind a gap. An answer that reads a metric of such a group warns, and `terrace wait` waits.
It does not wait for times whose queries keep failing. Their warning stays.

**A bug of the fix.** Another model found that a group with `query_offset: 15m` held up every wait for 15 minutes, since its mark trails by that much. The comparison now allows for the offset.

**Tests.** `refill_test.go`, with a chain of three groups and a restart, and `TestAnAnswerWarnsOfTheRecordedPointsThatItMayLack`.

**Cost.** The wait is about a minute longer for each group of a chain. An engine with rules asks the store for its losses once a minute.
For 50 hours after a gap, an engine that starts may warn for a few seconds, until it has heard the marks. A raw node's own answers and Remote Read have no such warning.
