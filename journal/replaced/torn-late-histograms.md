**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A read tore the log records of late gauge histograms

Found by the independent check of the write path.

## How it showed

Late gauge histograms were written while a query read them. After a clean restart, either their counts sat in other buckets, or the store panicked at every start.

## Cause

The TSDB puts one pointer both in a series' late chunk and in its list for the late log, and encodes that list without the series' lock.
A reader that encodes the chunk pads a gauge histogram in place, first its spans and then its buckets. The record got one old and one new, under a good checksum.

## Fix

The TSDB encodes a late chunk when a read moves to its series. Readers now share a lock for that step, and a commit of late gauge histograms holds it alone.
No reader has it while its caller runs, so a slow client stops nothing. A counter is padded only with [the one empty bucket that is kept](../bugs/answers/bug-histograms-without-empty-buckets.md), and then takes the lock too.

| Option | Why not |
|---|---|
| A lock for the life of a querier | One slow read would stop writes. |
| Pad each histogram beforehand to the layout of its chunk | The store would have to track the layout of every late chunk. |
| Only mend the log at each start | It leaves a data race on slice headers. |

For stores that already have such records: padding only adds, so a torn record has more spans than buckets or fewer. The in-order log has a copy of each late sample, made before
any reader could reach it. A start replaces a torn record by those copies, and [reports a loss](damaged-log.md) if they are gone.
It walks the records with its own code, because the TSDB's decoder allocates whatever a torn length says.
Values that an earlier version has already moved to a block in their changed form cannot be told from good ones.

## Tests and cost

`TestAReadDoesNotTearTheRecordOfALateHistogram` and `TestATornLateHistogramIsTakenFromTheOtherLog`. The check's script passes its 6 restarts.
Reads pause while late gauge histograms are committed, and take a shared lock for each series.
