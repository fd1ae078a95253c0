# A restart let each log admit a whole quota again (12.1)

**Found by** a model checking a record of requests on a bucket. One restart took a team from 1,024 series to 13,250, under a quota of 1,000.

**Cause.** For its first 5 to 10 s, a new owner knew neither its own quiet series nor the other logs' counts, and took both for nothing. Other nodes took its low counts for true.

**Fix.** Each log saves the teams' sizes in its checkpoint, with its own part apart from the other logs'. A new owner goes by each part until that has been counted,
and adds the series that it admits meanwhile. It marks its own counts as partial until then, and other nodes keep the larger ones that they had.
Answering 503 until all have counted needs nothing stored, but one log that is down would then hold up the writes of the others.

**What failed.** The first fix saved only the teams that were at their quota. A model testing it took a team with 99 series of 100 several times past its quota.
That script now ends with 103.

**Tests.** `TestAChangeOfOwnerLetsNoTeamPastItsQuota`, `TestANewOwnerGivesATeamJustItsRoom`, and `TestARestartGivesATeamOnlyTheRoomThatItHad`,
in which the first fix admitted 931 series into room for 4.

**Cost.** A key in the checkpoint. While any team has over a fifth of its quota, each log writes a checkpoint every 5 minutes. It writes one too, at most every 5 s,
when a team reaches or leaves its quota, or moves by a quarter of its room and 1% of its quota.
Until a new owner has counted its own series, such a team's first write of a source may wait for a read of blocks.
After a long outage, [writes may wait for the counts](a-restart-refused-a-team-under-its-quota.md).

**Left.** The first restart after 0.4.0 has nothing saved. A team can then pass its quota by what arrives in the first
5 to 10 s, as the limits allow.
