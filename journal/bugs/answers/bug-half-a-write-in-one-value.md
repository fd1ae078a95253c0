# One value showed half of a late write

**Found by** reading the code, and then shown by the independent check of answers.

**How it showed.** Every write raised `started` and `finished` together. With only `sum(started)` planned, `sum(finished) - sum(started)` read 500 for 0 from `mixed`, with an error of 0,
for the 15 s after a late write. The simulation shows the same between operands with different offsets, and between the parts of one summary.

**Cause.** Raw shows a write at once, and a summary after the next round. The check for [torn panes](../../decisions/half-a-write.md) compared only two summaries at one time.

**Fix.**

| Between | Rule |
|---|---|
| Raw and a summary | They are never joined. If one operand is raw, the query is, and plans report it so. Steps may still come from each. |
| Panes of different times, by `offset` or `@` | Neither may have landed after the other's `as_of`. |
| Parts of one summary | A value that joins groups needs a pane that a round has found untouched since it landed. |

The second rule alone refuses the query while any host is late, since the newest panes are then replaced just after every round. So such a query reads the panes as the last round found them.
That would leave it a round behind, so while such queries come, a second round follows each new pane. Summaries that were planned apart gain the same.

Our first such round began in the millisecond of the landing, and so confirmed nothing.

`@ end()` used to read its operand from raw until the last pane was complete. It now waits for that pane.

**Not chosen.** The store cannot be read as of an engine's cursor. Asking afterwards whether anything was written fails with any late host. Waiting for the next round to confirm a raw operand would add up to 15 s to every such answer.

**What is left.** The steps of a graph, the panes of one long window and the members of a `topk` over parts may each differ in writes that are newer than `as_of`. They hold separate points or samples.
The rule for offsets would be sound for long windows too, but a late host touches them in every round, so they would never be served in a fleet.

**Tests.** `TestNoAnswerShowsHalfAWrite` and `TestALateHostLeavesOffsetsOnSummaries` in `test/simulation`, each with a planted bug. "A raw operand makes all of it raw" in `TestTimingAndSources`.
`TestSubqueriesAndAt` now sees 43 mixed answers where it required 80, since operands no longer mix; it requires 30.

**Cost.** A query with one raw operand reads all from raw, and is refused if that is too large. So is a value over parts, for the times that a late host keeps touching: [plans avoid those](bug-late-hosts-sent-joins-to-raw.md).
An engine that serves queries with offsets does up to one more round for each pane and class of summary. Every engine keeps replaced panes of the last 15 minutes for one round.
