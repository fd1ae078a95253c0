# Answers over a gap claimed a fresh `as_of` (bug 2.4)

A model reading the history checker's results found it: the checker had excused 15,047 answers that lacked acknowledged writes. Caches in front could also keep such answers.

**Cause.** `as_of` said when the store was read, though the store had lost earlier writes.

**Fix.** Each gap has a moment up to which it took nothing. That is the start of the backup, the last record before damage, or 10 minutes before a lost block's first sample. After a disk snapshot it is the start of the last epoch that both histories have, which may be days earlier. An answer that reaches an unmended gap states the earliest such moment. Every answer with a gap's warning has `Cache-Control: no-store`.

That alone was wrong, as the stricter simulation showed after it had been merged. A store can lose the end of an epoch, and be backed up before any agent shows it a lost position. So the moment now also goes back to the start of any epoch that ended in the 50 hours before. After a recent restart or takeover, `as_of` can therefore be weeks old. The test is `TestAGapVouchesForNoEpochThatEndedRecently`.

The engine still routes by the time of the read. Using the earlier moment there would put every pane past `max_lag`, and send all graphs to raw.

**Tests.** `TestADrawnAnswerStatesAnAsOfFromBeforeAnUnmendedGap`. The simulation now holds such answers to their stated `as_of`, sample by sample.

**What is left.** The history checker knows only hosts that lack their newest writes, and a resend fills a hole from its newer end. So it still excuses a wrong value until the store is whole, but only if the stated `as_of` is from before the gap. After that it holds a drawn answer to `max_lag`, since the time of the read is no longer stated.
