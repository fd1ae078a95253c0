**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A move of late samples deleted history from a young head

**Found by** the audit of `terrace-fleet run --hosts 100 --history 2h`, with no fault. One of three runs lacked 15,582 of one host's 895,662
acknowledged samples, and 1,153 of the survey's 180,468. Summaries were right. Three of 18 more runs, three at a time, lost samples too.
Each series lacked one run of samples that began an hour before a move, and they did not come back. The cause was found by reading, and had predicted that.

**Cause.** A move ends with a sweep of the head, which reads the head's oldest time once, and deletes every chunk in order that ends before it.
The oldest sample of a new store is a marker from its start, but the store takes the hour before that in order too. When history reached that hour
during a sweep, the series that the sweep had yet to visit lost what had just been committed. It takes a head with less than an hour in order.

**Fix.** Writes wait from the start of that sweep until the move returns. The sweep begins once the TSDB has waited for readers, so a slow one stops no write.
Only the TSDB's log tells of that moment.

**Test.** `TestMovingLateSamplesKeepsAWriteBeforeTheHeadsOldest` pauses a sweep, and lost all of its 20 series before. It also fails if the TSDB rewords the message.
Eight writers of 2,000 series beside constant moves lost samples in 3 of 20 runs. Two shapes with 100 series a writer, one of them without a marker, lost none in 37.

| Not chosen | Why |
|---|---|
| Hold writes for the whole move | That takes seconds, and waits for readers. |
| Lower the head's oldest time first | The sweep then raises it again, past a sample that is committed at that moment. |
| Take nothing in order before the head's oldest time | A new store's last hour of history would take the slower path. |

**Cost.** At each move, all writes wait for those under way, one pass over the head's series, and the deletion of the late log.
Both versions then ran in turn on 32 cores, three clusters at a time. Four of nine runs lost samples without the fix, and none of nine with it.
Loading took 20.0 to 34.7 s without it and 20.6 to 35.5 s with it. Senders retried 0 to 59 writes without it, and 0 to 167 with it.
