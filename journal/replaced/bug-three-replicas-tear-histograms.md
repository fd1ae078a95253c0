**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# Three replicas tore histograms, and counted a label twice, with no fault

**Found by** the independent check of clients and connectors, at c6ea293.

**How it showed.** Three real servers (`test/known/clients/real-replicas.py three`) left 7 of 1,003 histograms in part at c6ea293. A run just before this fix had none, but showed two states of a target at 14 points, and a join failed.

**Causes.** Three rules were written for two replicas.

| Rule | With three |
|---|---|
| A series keeps the dropped samples of one replica | The third's replaced them, so a scrape that was taken could not be completed. |
| The sample after a series' first is stored too | The third replica's first was not. |
| A series is cut off only just after its first sample | One that two replicas had seen was not. |

**Fix.** Dropped samples are kept for each replica. A series is new for one interval, however many samples that holds. A series remembers eight replicas, where it did three.

**Also found, with two replicas.** A request's second round counted only its dropped samples as sent. Its queue then seemed to lag, and each cut of that target waited 75 s.
And a cut could be judged while the scrape's own sample was in a request that was held.

**Tests.** The stories "three servers", "five servers" and "one of three servers hangs" of `TestATargetLooksAsOnOneOfTheServers`, in `internal/role/agent/replicas`. The real servers then had no wrong point.

**Cost.** Four samples of each series for each further replica.
