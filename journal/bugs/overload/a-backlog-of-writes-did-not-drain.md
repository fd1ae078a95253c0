# A backlog of writes did not drain (30.12)

**Found by** a model testing the limits. Six minutes after an outage of the bucket, most writes of 500 agents timed out and were repeated. A model reading the code then found one cause, and a test showed it.

**Cause.** Writes wait for a raw node's cores in order of arrival. Once that line was longer than an agent's 15 s, each write got its place just before its deadline.
The node decoded and stored it, but could not acknowledge it in time, so it was sent again.

**Fix.** A write that has only a quarter of its time left is refused with `Busy` before it takes a core. Its sender gets a 503, as it did for the timeout.

**Test.** `TestABacklogOfWritesDrainsAtTheNodesFullSpeed`. Of about 380 writes that the node has time for, it acknowledged 41 before, and 382 now.

**Cost.** A write that would have had its place after 11 to 15 s is sent again.

**Still open.** The run with 500 agents was not repeated. Its agents shared one core, and may have timed out by themselves too.
Logs that changed hands again and again, with 16 raw nodes on starved cores, were not reproduced.
