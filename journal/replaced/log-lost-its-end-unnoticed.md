**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A segment that was emptied, or ended in zeros, passed as whole

**Found by** the independent check of the operator's tools.

**How it showed.** The last sector of the late log was zeroed, or a segment in the middle of the main log was cut to no length. The store lacked 38 or 40 of 40 acknowledged samples for good, with no warning, while summaries had them.

**Cause.** Both look like what a crash or an idle run leaves. The store noted only the size of the late log's newest segment.

**Fix.** For each segment of both logs it notes the synced size, and a checksum of the page that ends there. A start reports a loss if one ends otherwise, and agents send the span again.
The end of the last whole record would not do as a test, since a sync can fall in the middle of a large one.

**Tests.** `TestALateLogThatHasLostItsEndIsReportedAsALoss`, `TestAnEarlierSegmentThatIsEmptiedIsReportedAsALoss`.

**Cost.** Each sync of a log reads up to 32 KiB from the page cache, and writes 32 bytes. The notes are not synced, so damage within half a minute before a power cut can still pass.
