# A planned ratio was read from two bundles, and drawn old

A trial of 500 teams on 125 hosts had one answer of 1,164 drawn minutes old, with its warning: a ratio of `db_calls_total` that ended at a multiple of five minutes.
It was not wrong. It appeared in three variants, but those ran side by side and sent the same request at the same moment.

**Cause.** The planner bundles the summaries that it chose for a query. An engine chose anew for each operand, and took the cheapest. With many teams that was often
a summary made for another query, such as one that lists 19 services. Binding every team's ratios and averages showed how often:

| Teams | With two operands | From two bundles | After the fix |
|---|---|---|---|
| 20 | 81 | 2 | 0 |
| 100 | 465 | 19 | 0 |
| 500 | 2,486 | 17 | 0 |

Panes of two bundles are joined only once a round has found both untouched. A host that is 30 to 120 s late keeps touching the newest step. While that step is under a minute old
it is left out. After that the request waits up to 4 s for a round, and then goes to raw, or with `source=summary` is drawn old. A week's graph has steps of ten minutes, so it then ends at the step before.

**What was reproduced.** On that cluster, all 2,486 were asked over and over for six minutes. One request waited, for 1.6 s: a week's graph, 73 s after its newest step, and one of the 17.
No wait ran out. So the last link, that the trial's busier machine passed 4 s, is argued. The trial's own request was not kept.

**Wrong guess.** That two bundles and a late host are enough. With 4 hosts, two of them late, such a ratio was as fresh as a bundled one, since rounds take milliseconds there.

**Fix.** If the operands lie in several bundles, the binder tries each bundle that could serve one of them, and takes the first that serves all as well.
Joining more bundles in the planner would not do: it sees a query's widened form, and the binder the one service that a request names.

**Test.** `TestEveryTeamsRatioIsReadFromOneBundle`.
