# One help text that many metrics shared took an agent past its ceiling

**Found by** the independent check of the clients.

**How it showed.** A Remote Write 2.0 request of 0.5 MB had 10,000 metrics refer to one text of 60 KB. The agent peaked at 2,701 MiB of 1,024, and at 1,248 when it next read its log.

**Cause.** The text was charged once. The log and the store get version 1.0, which spells it out for each metric.

**Fix.** The decoder charges each metric's longest text, against the limit on a request's size in memory. Batches, and the parts of a push to Cortex, are cut with metadata counted too.

**Test.** `TestASharedHelpTextCountsForEachMetric`.

**Cost.** A request with over 128 MiB of such text gets a 413. Batches of version 2.0 hold somewhat fewer series, since there each series counts its text.
