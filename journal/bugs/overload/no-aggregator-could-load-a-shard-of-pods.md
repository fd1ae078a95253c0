# After a restart, no aggregator could load a shard of many ended pods (bug 30.19)

A model that tested the limits found it. An aggregator of 192 MiB served 20,000 ended pods of 400 metrics. After a restart neither it nor another could take the shard up, and all summaries stopped.

**Cause.** The table of sources comes in one reply, in which each row spelled out its metrics. That was over twice what the shard's room counts for a source, and a reply is charged three times.
A running aggregator never met it, since its rows share their sets.

**Fix.** The reply has each set of metrics once, and a row has its index. The ruler's and the engines' lists of hosts gain alike. The caller asks for that form, so 0.5.0 gets and gives the old one.
Paging was the other option. Pages of different positions would have to be joined, and each row would still have a set of its own in memory.

**Test.** `TestAShardsTableLoadsWithinTheRoomThatItsSourcesCountFor`.

**Left.** Pods that each have a set of their own still take 5 bytes for each metric in the reply, which the room does not count.

The script is kept as `restarted-aggregator-cannot-load-its-sources.py`. It passed twice after the fix.
