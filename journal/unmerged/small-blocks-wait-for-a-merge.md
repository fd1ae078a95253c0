# Small blocks wait, and are merged together: tried, and not merged

[small-blocks-wait-for-a-merge.patch](small-blocks-wait-for-a-merge.patch) applies to 34aa5eae. A merge of sketches, rankings or extremes holds up to 1 MiB of coded blocks,
and then adds them all, sixteen times at once, so that each time's accumulator is fetched once for many hosts.

It gave the same bytes and [gained nothing](../decisions/merges-read-the-code.md#what-failed). It is only a trial: `Shed` does not yet add the waiting blocks first, and it has no test.
