# An export lost and repeated samples (7.1, 7.3)

How an export judges a refusal has since been replaced: see [what an export may give up](../../replaced/what-an-export-may-give-up.md).

**Found by** a model testing the clients, with real receivers.

| How it showed | Cause | Fix |
|---|---|---|
| After a stop of 3 hours, Prometheus had 67,200 of 144,000 samples. | Each source's whole backlog went before the next one's, and each log by itself. | All sources of all logs advance together, 5 minutes at a time. |
| One refused sample cost its whole request. | Prometheus rolls a request back, and the export gave it up. | A refused batch is halved until only the refused samples are left. |
| A 413 stopped a log for good. | It was retried unchanged. | The same halving, and a bound on a batch's bytes. |
| Cortex had 2 of 12 recorded samples of a pair. | It judges a request by its first series. | One replica of one cluster to a request. |
| VictoriaMetrics's sums were a third too high. | A header names times, not samples, so each part of a scrape sent the earlier parts again. | A ledger of what was sent. |

Reading Prometheus's handler showed one more: it appends an entry's floats before its histograms. A series now gets a new entry where its type changes.

**Options for the repeats.** The store cannot say which samples a record added, since a roll-up merges a minute's records. A newest time for
each series would drop late samples. So the ledger keeps, for each source and time, the set of series that were sent. A target's scrapes share one set.

**Halving alone would stall** behind a large import that the receiver finds too old, at two requests a sample. A refusal for age is split
by time only, and the other sources use its result. A model testing the fix found the same stall behind 250 series whose labels Cortex found too long.
So a refusal in the words of Cortex, Mimir, Thanos or Terrace is not split, since those keep the rest. Mimir's and Thanos's words were not tried against the programs.

**Cost.** One log that is down stops the whole export. The ledger takes up to 256 MiB. Throughput was not measured.

**Left.** Samples can be repeated after a crash, a request with no answer, or beside a late write that is older than the ledger.
Another receiver that keeps refusing hundreds of series slows the export, at two requests for each refused sample.

**Tests.** Each test of internal/serve/export/delivery_test.go failed on the old code. The six scripts pass, with their controls.
