# One busy source held up the export of all (21.16)

**Found by** a model testing the clients. One host wrote 100 small requests a second, and half of its samples were stamped 10 minutes back.
Other hosts reached the receiver 38 to 52 s late, against 11 without those stamps. With 0.4.0 they were 87 s late.

**Cause.** A source's due times were read one span after another, each from a new snapshot. Since [the fix of 18.1](export-reordered-a-late-queue.md),
each that showed newer writes of the past sent those first, and began again. A source that always has such writes could keep that up without end, and all others wait for it.

**Fix.** All that is due comes from one snapshot. If that shows older writes which the read does not cover, nothing is sent, and the read is made again
with a margin around them. The margin begins at 30 s and doubles, so the reads soon end.

**Test.** `TestASourceThatKeepsWritingThePastHoldsUpNoOther`, seen to fail. The script and its control both now show a delay of 6 to 8 s.

**Cost.** A read also fetches the samples in gaps of up to 30 s between due times, and a second read those of its margin. They are not sent. That was not timed.
