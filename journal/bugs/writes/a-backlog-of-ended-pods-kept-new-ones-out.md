# A backlog of ended pods kept new ones out (31.24, open for pods with no markers)

**Found by** a model that tested 0.5.0 at its limits.

**How it showed.** A sender replayed a day in which 12,000 pods had run, 90 at a time, to a raw node of 1 GiB. Only 6,201 were stored. The rest got 400, which senders drop,
and so did 90 new live pods. The same requests succeeded 70 s later.

**Cause.** Any write reserved 12 KiB for its source for 70 s, however old its samples were. And a lack of room was always final, also when it was about to pass.

**Fix.** Markers that are over an hour old end the reservation of a source that has sent nothing recent. Ended sources still take some until a cut packs them, so a larger backlog can fill the room anyway.
For five minutes after such a source was let in, a lack of room is a 503. Sources that come once the room is crowded do not renew those minutes, or a flood
would keep a sender waiting for good.

**What failed.** At first no write of only old samples reserved anything, which covers pods with no markers too. A model that tested it sent 9,000 live hosts with a backlog to a node of 256 MiB.
All were let in, and then counted as known. Their sender fell behind for good, and another agent's new hosts were refused. Judging such a source as new at its first recent sample
failed too: a refused write of a known source still makes a record, so the refused ones never rested, and filled the room.

**Left.** In a backlog, a pod that ended with no marker looks like a live host, and still reserves room. `TestABacklogOfPodsThatEndedWithNoMarkerKeepsNoPodOut` is marked.

**Cost.** For five minutes after a backlog of ended pods, a lack of room holds senders up with 503s.

**Tests.** `TestABacklogOfEndedPodsKeepsNoPodOut` and `TestABacklogLetsNoMoreLiveSourcesInThanFit`.
