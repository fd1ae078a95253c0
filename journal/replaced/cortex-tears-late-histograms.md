**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Cortex tore the log records of late gauge histograms

**Found by** the independent check of the clients.

**How it showed.** Late gauge histograms were written while a query read them. After a clean rolling restart, queries failed on impossible counts, or on a panic in an ingester.

**Cause.** That of [the embedded store's](torn-late-histograms.md), which had been fixed only there: a reader pads a histogram in place while its record is encoded.

**Fix.** The race is inside Cortex, but only the log is harmed, and it is read only at a start. `terrace cortex` now replaces a torn record by the main log's copy, with the embedded store's code (`storage/headlog`),
which has learnt histograms of whole numbers.

The same code keeps every whole record of a damaged segment, and builds the new one beside the old. The launcher had used the TSDB's repair, which drops all that follows the damage, and on a full disk the segment itself.

**Tests.** `TestATornLateHistogramIsTakenFromTheMainLog` and `TestWhatFollowsDamageInALogIsKept`.

**Cost.** A start needs room for one segment if it has one to mend, and fails until there is.
