# A large group was never mended, and recording passed the ceiling (32.5, 32.17)

**Found by** two models that tested release 0.5.0.

**How it showed.** With default memory, a group of 160,000 series at 15 s left 7 of 7 sums wrong 8 minutes after a backlog, and the lag of mends grew by a second each second.
Ten rules of 110,000 series each took an engine of 512 MiB to 538.

**Cause.** A mend kept five minutes of its whole group, however few times it had. Halving the times could not help, and ended at one time for each round.
A batch took five copies of each series' labels, and was charged for three. The series that a rule must end were charged to nothing.

**Fix.**

- The lookback is read at 20 bytes a point, and only each series' last sample is kept.
- A mend is cut by rule first, and by time only if one rule does not fit. Sizes are learnt for each rule. An alert's own mend of its inputs is cut in the same way.
- Results have a room too, since a hole has no points that would show its size. The times that do not fit go to the next part.
- Only a small mend waits for a regular round. A large one asks for a round if its query needs one.
- A draft's labels are made as it is written, and a result is charged for all that it takes on its way.
- The series that rules must end have an eighth of the ceiling. A rule that finds no room forgets its own, and its mends end them.

**Wrong guesses.** The study proposed to stream each time through to the store. That would hold a query's answer, and its place among the mends, during writes. Bounding the results was enough.
The first attempt charged only the batch, and the engine still reached 533 and 520 MiB. A profile showed that the rest was a mend's corrections, with two more copies of the labels.

**Tests.** `mendsize_test.go`, of which all three fail without the fix. The seeded test draws a ceiling of 4 MiB and rounds of 10 s.

**Cost.** A large group may ask for a round in each turn. Without room, a series ends up to a minute late.

**Left.** The same profile had 117 MiB in keys that were being decoded from raw nodes' replies. Any query charges those only once they are decoded.
