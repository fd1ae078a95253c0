# Paths that are not charged (6.6, partly fixed)

**Found by** a model reading the design, which listed twenty groups of them.

**The test.** `TestNoInputTakesMuchMoreThanItIsCharged` takes seven inputs, each large in one way, through a real cluster: writes, look-ups, raw queries, an install and planned queries.
It makes each node collect again and again, and allows 32 MiB of heap beyond the charges that is not there before or after. It samples, so it can miss a peak.
It has no rules, imports, replays or large plans. It still fails, and is marked so.

**Fixed.** These are MiB beyond the charges, from one run before and one after. The test reports nothing under 8.

| Case | Before | After | Change |
|---|---|---|---|
| An agent's write of long labels, many labels or many samples | 47 to 75 | under 8 | Bodies are encoded 2 MiB at a time. A large call is neither copied nor pooled. |
| A raw node's write of 2 million distinct labels | 149 | under 8 | A record remembers 65,536 short labels, and spells older ones out again. |
| A raw node's reply for 30,000 sources | 43 | 15 | It is charged. |
| A graph that is made of slices | 69 | under 8 | Stitching is charged. |
| Rendering long labels | 35 | under 8 | It is charged, and a large buffer is not pooled. |

Streamed replies, an aggregator's replies of panes and their unpacking are charged too, and the cache of layouts counts its labels. Those were not measured apart.

**Cost.** A node that is short refuses these requests sooner. A record of very many distinct labels can be larger. Time was not measured.

**Still open.**

| Case | MiB | Largest in the profile |
|---|---|---|
| A raw node's write of 3 million samples, or of 30 MB of labels | 96 to 108 | The record's copies, and the dictionary |
| Building a summary of 200,000 groups, long labels or long sources | 48 to 98 | Lists of keys, and merges, which are charged afterwards |
| Queries of histograms of 2,000 buckets | 37 to 105 | The estimate takes each for 1 KiB. |
| An agent's write of long sources | 45 | The receipts in its write-ahead log |

Not tried: holds for lanes, backfills, resends and replay; failing on a missing or closed hold; rules, plans, catalog records and imports.
