# A resend shows half of each scrape (21.5, open)

**Found by** a model checking a record of requests. While an agent resent after a restore, a drawn ratio of 0.01 read up to 0.048. Those answers had the gap's warning. Release 0.4.0 does the same.

**Cause.** An agent resends an hour series by series, in many records. So each scrape of that hour is partly there until the last.

**No fix was built.** Batches by time would read each series once for each batch. One record for a source's hour can be too large for its raw node, and the resend would then stall.

**Test.** The script `resend-shows-half-of-each-scrape.py`, in `test/faults/open`.
