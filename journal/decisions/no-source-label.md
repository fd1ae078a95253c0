# Series with no source label share one source

**Problem.** An agent gave such a series its own id as `host`. Behind a balancer one counter became three series. A recorded series got the label too, so an alert that
divided by it matched nothing.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Refuse them | Most recorded series have no source label. |
| The metric's name as the source | `a / b` would cross sources, and a pushed-down join would find nothing. |
| Add `job` to the source labels | Changing them empties every agent's disk, and a series may lack `job` too. |
| One implicit source | Chosen. Claims, rosters and stand-ins need no change. |

A join on named labels is pushed down only if it names the label of each series' source. The implicit source has none, and yet is always local: the only series of another source that
it could match is one whose own source label is not named, and that one leaves the pane undecided by itself.

**Cost.** If several agents take such series, one aggregator evaluates all of them from the raw store. Their selector is `{host="", instance=""}`, which an index answers by subtraction. Without a metric's
name, as in a refill, that walks the postings of the whole store. This was not measured at fleet size.
