**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Cortex's reads get slow after several repairs in a row

**Found by** the history checker, on 4 cores that two clusters and builds shared.

**How it showed.** After five cuts of power in 7 minutes, reads of the store timed out for 2 minutes past the last repair. No answer was wrong, and no sample was lost.
An earlier check once saw reads fail for 170 s after mixed faults. That may be the same, but its logs were not examined.

**Cause.** In a second such run, a replica spent 60% of its time merging overlapping chunks for reads. Each repair sends the same samples again,
and Cortex keeps each late copy as a chunk of its own until it compacts. The cores were full, so reads queued.

On a ring of three, 200 series of 600 samples were pushed again and again, and read whole. These are means of 20 reads in one run, on a busy machine. Every read was right.

| Sendings | 1 | 3 | 11 | 11, and then a flush |
|---|---|---|---|---|
| The ring's processor time for a read | 53 ms | 262 ms | 811 ms | 179 ms |

So a read of those minutes costs about as many times more as they were sent, until the next blocks are written. The last figure may include the flush's own work.

**Fix.** None. It costs time and no answer. An agent cannot leave out what the store seems to have, since a read cannot show that each replica has it.
