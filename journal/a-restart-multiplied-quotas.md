# A restart let each log admit a whole quota again (12.1)

**Found by** a model checking a record of requests on a bucket. One restart took a team from 1,024 series to 13,250, under a quota of 1,000.

**Cause.** For its first 5 to 10 s, a new owner knew neither its own quiet series nor the other logs' counts, and took both for nothing. Other nodes took its low counts for true.

**Fix.** Each log saves the teams that are at their quota in its checkpoint, when they change. A new owner goes by that until every log has counted.
It marks its own counts as partial meanwhile, and other nodes then keep the larger ones that they had.
Answering 503 until all have counted needs nothing stored, but one log that is down would then hold up the writes of the others.

**Test.** `TestAChangeOfOwnerLetsNoTeamPastItsQuota`.

**Cost.** A key in the checkpoint, and one more checkpoint whenever a team reaches or leaves its quota, at most every 5 s.
A team that fell below its quota during an outage is refused new series until all logs have counted.

**Left.** A team that is just under its quota may still pass it by what arrives in those seconds, as the limits allow. The first restart after 0.4.0 has nothing saved.
