**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A late write showed in part in the embedded store

Found by the history checker: a p99 read 6.41 for 0.33, from a scrape of which only the first buckets were there.

## Cause

The TSDB hides a transaction from reads only if its samples are in order. A late sample shows as soon as it is added. And the store committed a write's samples
that were in order apart from its late ones.

## Fix

A write with any late sample takes one transaction, and first lists the times that it adds. Each read hides those of the writes that had not ended when it began.
Samples that the write only repeats are not listed, since they were there before. A lock would have let one slow reader stop all late writes. Instead a read
that would have to hide too much fails with a 503. So that one late series in each batch does not bring that about, a read that is already open lists only the samples that are out of order.
The TSDB hides the others from it.

## Tests and cost

`TestARemoteReadSeesAllOfALateWriteOrNone`, `TestAReadHidesTheLateWritesThatFollowItsStart` and `TestAReadThatCannotHideMoreFails`.
A write with one late series now has all its series compared with the store, as a repeat has.
