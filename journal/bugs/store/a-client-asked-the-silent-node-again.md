# A client asked the silent node where its log had moved (31.27)

**Found by** one failure of `TestWritesResumeWithin15SecondsOfAnOwnersFailure`, which then passed 40 times. It is new since 0.5.0.

**How it showed.** An owner's replies were lost. Its log was taken after 13 s, but one write took 17 s.

**Cause,** from that run's log and by reading. The node that took two logs handed one on within a second. A client asks its log's last owner last, and that was now the taker.
So it could ask the silent node first, and waited 4 s before it asked another.

**Fix.** For 10 s after a client finds that a node has lost a log by its silence, it asks that node after all others.

| Option | Outcome |
|---|---|
| Do not suspect a node that replies that it is not the owner | Argued. One that is cut off from the bucket may reply so, and then hang. |
| Drop the silent node from the guides | Argued. It could be drawn again at once. |

**Test.** `TestAClientDoesNotAskASilentNodeWhereItsLogHasMovedNext` took 4.1 s in 3 runs of 3 without the fix. That the first failure had this cause is inferred from its times.

**Cost.** None in calls or connections. Only the last silent node is remembered.
