# Rules run on the engines

In 0.5.0, [one rule for missing data](one-rule-for-missing-data.md) and [mends of recorded points](drafts-of-recorded-points.md) replaced what this says of missing data.

## The problem

Every peer evaluates rules, and Terrace did not. A dead target paged through vmalert in 64 s, where Prometheus takes 15. Each of vmalert's requests also
[waits for a round of its own](rulers-wait-for-a-round.md), which made agents seven times dearer at 16 rules a second. And an outside ruler reads no warning,
so a cut-off region resolves its hosts' alerts, and then pages once for each host.

Only the chosen options below were built. The others were set aside by argument, or by reading Prometheus's source.

## How much of Prometheus

| Option | Why, or why not |
|---|---|
| `rules.Manager` | It evaluates at a hashed offset, which is off the grid of panes, so every rule would be raw. |
| `rules.Group`, with our own timer | It writes once for each rule, and a write to a bucket takes 100 ms. It restores `for` only after two evaluations, and restarts any under 10 minutes. It never resolves an alert that ended during the move. |
| Its rules, templates and notifier, with our own loop | Chosen |

An `AlertingRule` cannot be given alerts, except as the result of its query. Feeding it stored alerts would expand their label templates a second time.
So each alerting rule is two of Prometheus's: one expands templates and keeps nothing, and one has no templates and tracks `for`.
A seeded test runs the real `rules.Group` beside this, with a takeover before a third of the evaluations, and requires the same samples and alerts.

The packages bring in go-openapi, which every agent then initialises. These are medians of six idle agents, and of 60 starts.

| | Without | With |
|---|---|---|
| Binary, MB | 68.3 | 71.5 |
| Private memory, MiB | 5.23 | 5.52 |
| Resident pages of the binary, MiB | 27.2 | 30.1 |
| Processor time to start, ms | 30.5 | 30.2 |

`rules` imports `notifier`, so avoiding that means writing both the state machine and the sender, with its TLS, relabelling and discovery.

## Who runs a group

| Option | Why, or why not |
|---|---|
| The controller assigns it | Alerts are needed most when controllers or the store are down. |
| An engine claims each evaluation by writing a sample, since the store keeps the first value | That gives exactly one runner. But a full store would stop all alerts, that of the full disk among them. |
| A hash among the engines that answer each other | Chosen. Two may run a group, but they write the same timestamps. |

If two runners see different data, one of them can write a series that the other lacks, as under `topk`. No series gets two values.

`ALERTS_FOR_STATE` does not say which rule wrote it, and hundreds of teams will have a `HighErrorRate`. A new runner would resolve the others' alerts, so it gained a label.
Recorded series cannot gain one. To learn which of those it must end, a new runner evaluates the previous time again.

## Rounds

A rule asks only for the writes before the regular round that seals its time, so it needs no round of its own. A simulation counts that.
With 10,000 rules a minute, dashboard p99 was 5.0, 4.4 and 4.7 ms, against 5.0, 4.3 and 4.7 ms without, in alternate runs of 15 s. A rule cost the engines 0.7 ms.
The guess was that rules would need a limit on their concurrency. Spreading files over the interval, and the scheduler's shares, were enough at 100 hosts. The two were not measured apart.

**The aim of paging within 15 s of Prometheus is missed.** In 17 minutes, 9 of 74 alerts came 16.5 to 19.9 s later. In 7 minutes none of 34 did.
A server's place in the interval alone makes up to 15 s of difference, as the earliest alert shows, and the wait for senders adds 5 to 10 s.
Evaluating sooner would lack the samples that senders are still batching.

## Missing data

| Option | Why, or why not |
|---|---|
| Skip a rule whose answer has sources behind | In a large fleet some always are. |
| Freeze a rule during an outage | One lost region would blind the others. |
| Use the answer's warning of an outage | It begins after 5 minutes, and `rate(x[1m])` is gone after 45 s. A recorded metric carries none. |
| During an outage, judge each alert that is about to change by its own host | Chosen. It costs nothing while there is none. |

Hosts are judged by `up` alone, since rules write their other series. So a fleet with no `up` gets no page for a region.
An alert about no one host is held through any outage, even one that has no bearing on it.

After an outage of the store, the first evaluation would find every host missing. So rules wait for backlogs.
The first version waited only for hosts that were *behind*. After 5 minutes they are *silent*, so it did not wait at all.
The first test passed with or without the wait, because its senders returned with the store. With senders a minute later it gave three false pages.

## What is left

- Much of this was later rebuilt: see [the order of groups](../bugs/rules/groups-missed-each-others-points.md), [the hold](../bugs/rules/one-ended-series-held-back-pages.md) and [the mirror](../bugs/rules/dead-mans-switch-outlived-the-engines.md).
- During a region's outage, rules record sums that lack it, and those points stay.

## An engine that dies with the store

Its alerts expired after 4 minutes, since nobody could read their state. A story in the simulation showed it.

| Option | Against |
|---|---|
| Always send alerts as valid for an hour | An alert that always fires would hide the death of all engines for that hour |
| Poll the other engines' firing alerts | One that was resolved since the last poll fires again |
| **Tell every engine what Alertmanager is told, each second** | Alerts cross the network once more for each engine. A change in the engine's last second is not known. |

## An alert that nobody resolved

A test with a real Alertmanager failed once in CI. Removing a rule wrote staleness markers at the present, but evaluations are 5 s behind it. So after a quick rollback the markers hid the new state from the next engine.
They now come before the next evaluation's time, and a story shows it. Reading that code showed a second way: an alert was sent before its state was stored. That order is reversed, with no test of its own.
