# Metadata can list an old description first (9.12, open)

**Found by** a model testing the clients, on a store of 16 logs.

**Cause.** Each log keeps its own descriptions newest first, and a look-up joins the lists in the order of the logs.

**Why it is open.** Ordering them needs the time of each description. A log keeps that only in memory, and neither its checkpoint nor
`raw/metadata` has it. So a fix needs a new version of both. This was found by reading; no fix was tried.

**Test.** clients2/metadata-lists-the-old-description-first.py in test/faults/open.
