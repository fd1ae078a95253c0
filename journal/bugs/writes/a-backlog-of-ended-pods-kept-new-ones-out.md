# A backlog of ended pods kept new ones out (31.24)

**Found by** a model that tested 0.5.0 at its limits.

**How it showed.** A sender replayed a day in which 12,000 pods had run, 90 at a time, to a raw node of 1 GiB. Only 6,201 were stored. The rest got 400, which senders drop,
and so did 90 new live pods. The same requests succeeded 70 s later.

**Cause.** Any write reserved 12 KiB for its source for 70 s, however old its samples were. And a lack of room was always final, also when it was about to pass.

**Fix.** Only a write with a sample of the last hour reserves room. Ended sources still take some until a cut packs them, so a larger backlog can fill the room anyway.
For five minutes after such a source was let in, a lack of room is a 503. Sources that come once the room is crowded do not renew those minutes, or a flood
would keep a sender waiting for good.

Counting the reservation from the newest sample's time was the other way. It would leave every host unreserved whose clock is a minute behind.

**Cost.** A flood of names with old samples holds its sender, and other new sources, up with 503s until the room of ended sources is full. It used to get 400s at once.

**Test.** `TestABacklogOfEndedPodsKeepsNoPodOut`.
