# A large write was read in part (13.10)

**Found by** the author of [the fix that caused it](writes-within-the-limits-got-413.md), and a model testing that fix.
A write or scrape that needed over 32 MiB, and found no room, was stored as several writes. A query could see some of them, and a failure could leave only some.

**Cause.** The receiver bounded its memory by cutting the write itself.

**Fix.** Only the decoding is cut now.

1. The receiver decodes the request a piece at a time, and deals its series by hash to 32 compressed piles. So repeats of a series meet.
2. The agent takes the piles one by one, and compresses them again by log and source.
3. Each log gets one call, whose body is those bodies joined. If that is too large for its owner, it is halved between sources, and never within one.
4. The agent adds the pieces to its copy while no evaluation can begin to read. It then syncs the copy, and leaves the write-ahead log out, since a start decodes each record of that whole.

A record and its call may now have 256 MiB, and not 64, since one source can fill a whole request.

**Rejected.** Cutting only between sources would give vmagent's block of one host its 413 again. Holding one decoded copy, and not three,
would by estimate not fit beside the series themselves on an agent of 128 MiB. Parts of a record that are staged in the log would need a new format, and rules for takeovers.

**What failed.** The first version decoded each series six times, and fell behind a target of 480,000 series. It now decodes three times, as the cutting did.

**Cost.** One source's part that is too large for its raw node gets a 413 again, as in 0.4.0. Evaluations on the agent wait while it adds such a write to its copy.
Each such write spells its labels out, and ends in a checkpoint.

**Tests.** `TestARequestThatDoesNotFitIsStillOneWrite` and `TestALargeScrapeIsOneChargedWrite` replace tests that demanded the pieces.
`TestARequestInPiecesIsJudgedAsAWholeOneIs`, `TestAWriteThatIsTooLargeForItsOwnerIsCutOnlyBetweenSources`,
`TestAWriteInPiecesIsOneRecordAndTheCopyKeepsItThroughAPowerCut` and `TestNoQuerierBeginsBetweenBatchesThatAreAddedTogether` cover the steps.
