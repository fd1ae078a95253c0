# What each owner costs

## Problem

Nobody could say which of 500 teams filled the cluster. The console gave a count of queries for an owner, bytes for each operator over eight pages,
and the first 100 teams' series (26.2). The parts had to add up to the total, or nobody would accept a bill.

## Whose is a request?

A request names no owner.

| Option | Why, or why not |
|---|---|
| A header that each team's data source sends | It needs 500 data sources, and counts nothing until they exist. |
| The owner of the installed query with the same text | Grafana fills in windows and variables, so few texts match. |
| The owners of the summaries that it read | 500 copies of a dashboard share one summary, so one team's viewing would be spread over all. Raw queries, the dear ones, would be nobody's. |
| The owners of the installed selector that it narrows least | Kept. It needs no setting, tells copies apart, and covers drill-downs. |

So a team pays for requests about its service, whoever asks. `BenchmarkChargingARequest`, with 500 owners, gave 0.17 µs for a known request of one owner,
10 µs for one that all 500 share, and 19 µs for a text that is new.

Seconds are wall time, since Go has no processor time for a request. A rule's wait for its round counts too.

## Summaries and series

A summary is divided equally among the owners who read it, in whole bytes that add up. The bytes are those that engines report, with every copy. Reserved bytes were
the study's choice, but they are mostly room to grow. An owner whose queries needed no new summary pays for the shared ones only from the next fold on.

Series come from the counts that quotas use. The leader asks for them when it is scraped, so nothing runs while nobody looks. If a log does not answer it gives none,
since a part would pass for a drop.

## Measured

One run on the demo with two engines and 502 owners, on four cores: `GET costs` took 12 ms for 47 kB, and the owners' memory added up to the total to the byte.

## The console

The Plan page showed one generation, so a new owner's queries were hidden in the small plan. It now lists all active ones, and an owner's by its install.
A line of a graph leads to its hosts by adding its labels to each selector and the source labels to each `by`. That is offered only where no
join, `without` or relabelling could make the result another query's.

The demo still has no `team` label, and its first query still draws one line named `{}`.
