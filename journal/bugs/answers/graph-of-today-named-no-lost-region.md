# A graph of "today" did not name a lost region (bug 33.2)

A model that checked clients' records found it. A range that ended hours ahead fell from 40 to 20 with no warning and counts of 0, for the outage's first five minutes.

**Cause.** Sources were counted at the last step. By then they were no longer behind, and the census did not yet have them as silent. An `@` that named the present was counted at the earlier time asked for.

**Fix.** The count is for the newest time that the query reads, but never past the request's arrival. The last step before the arrival was the other option. At a step of an hour it can lie before the outage, while the next step shows the dip.

**Test.** `TestAnAnswerNamesALostRegionWhereverItsRangeEnds`.
