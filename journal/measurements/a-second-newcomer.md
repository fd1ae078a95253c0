# A second newcomer reads the manual

Can someone explain an aggregator's failover, and add a kind of summary, from the README and the manual alone?
[The first newcomer](../decisions/a-newcomer-adds-a-kind.md) mended the page that it had tried, so nobody had read the result afresh.
Another model tried it at 87c5c562, before it opened any source or this journal. No person has tried it.

## Failover

It wrote this from the design, the page on nodes and the formats:

> The controller gives each shard a list of up to four aggregators. The engine moves along it by itself: at once after a crash, and after about 3 s
> of silence. The next one needs nothing from the first. It reads the shard's sources from the log, asks the same agents, and has the store confirm
> their positions. The engine has one slot for each shard, fills it from exactly one complete reply, and replaces the pane. So it needs no lease.
> If none serves the shard, `as_of` stops for the whole fleet.

`pull/router.go`, `pull/failover.go` and `plan/shard.go` agree, but for the list: it is not the end. The manual left these open.

| Question | The guess | What the code does |
|---|---|---|
| How does the next aggregator ask agents, if no node connects to one? | | Agents keep links to all of a shard's list. Only the page on the wire format said so, and the design never mentioned links. |
| How does it say what has changed, with no state? | The request has the cursor. | So it is. |
| What if the whole list fails? | The fleet stalls. | **Wrong.** The engine tries any other aggregator, up to six in all. |
| Who gives a new shard its list while the controllers are down? | A hash | So it is. |
| Does the engine go back to the first? | Once it answers a ping | **Wrong.** It must complete a round promptly, in the background, since one that has lost some links still answers pings. |
| What if a region's merger fails? | Another, and then the engine | So it is. |

[The page on nodes](../../docs/concepts/cluster.md#when-an-aggregator-fails) now has the steps, and the design and its glossary have links and mergers.

## A kind of summary

It followed the design's four steps for `group`, and opened only the files that they name. That took ten changed lines in seven files, and an
accumulator of about 30. Apart from a clash of its type's name, the three packages' tests passed at the first run. On the demo, the summary's
answer equalled that of `source=store`. The change was thrown away, since a count serves `group` as well.

The page lacked two things, and now has them:

- The interface has `addHistogram`. The example, `max`, ignores histograms, and `group` must count them. The reader knew that from Prometheus.
- It did not say that a new number on the wire needs a new version of the format.

## The rest of the manual

A script held each command, flag, metric, alert, variable and path of the manual against `--help` and the source. None was missing.
Reading found what it could not:

| Page | Fault |
|---|---|
| The runbook | It told the operator to check a late agent's `--advertise`, though nothing dials an agent. |
| The formats | The index gave old versions for blocks and saved panes, and the layout of a block did too. Raw nodes were said to have no `store-id`. The table of callers lacked links. |
| A year of SLOs, and restores | Their commands fail on a cluster with certificates, and the pages did not say why. |
| Limits | The room for sources was still in fractions of fractions. It now begins with how many pods fit, by arithmetic from the constants. |
