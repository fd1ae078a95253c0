# An export drops what only a pair's follower has, at Cortex (35.7, open)

**Found by** a model that tested the fix of 35.2. Release 0.5.0 loses these samples too, and so does Cortex when a pair writes to it directly.

**How it shows.** Cortex has elected the replica a, which writes only `up=0` for 20 minutes while b scrapes the target. Cortex gets 20 of the 100 scrapes that Terrace shows,
and the export lists no debt. With three restarts of a, of 105 s each, it gets 79.

**Cause.** `settleReplicas` ends b's debt for any time that a taken sample of a follows within two minutes, whatever its series.

**What a fix needs.** It must compare series by series, which takes a read of both replicas, with a margin of a round. That is about 20 times the decoding for each scrape of a healthy pair,
unless the ledger can first show that both had the same series. The debts that remain can be paid only once Cortex elects b, and must then leave out the rounds that a has. None of this was built.
