**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# One staleness marker kept the store from starting, or from compacting

Found by the independent check of the write path.

## How it showed

A gauge histogram that ended in a staleness marker with the gauge hint, as Prometheus's OTLP receiver makes it, got a 204. If it was late, every later start of the embedded store
failed with "float histogram schema change". If it was live, no block was ever written again, while the store said that it was ready.

## Cause

The TSDB appends such a marker to the gauge's chunk, but reads it back without the hint. Cutting the chunk for a block then has to add a counter's sample to a gauge's chunk.

## Fix

The receiver reduces every histogram marker to its sum, on agents and on the store. So an older agent's markers are covered, and Cortex gets plain ones.

A start now reads all of both logs, and rewrites each segment that has such a marker without the hint. A store that could not start does, with every sample.

We did not let a store serve after a failed move of late samples at its start. The late log can name series whose numbers are about to be used again.

## Tests and cost

`TestAStalenessMarkerLosesItsGaugeHint` and `TestAStoreWithAGaugeMarkerInItsLogsStartsAndCompacts`. Both scripts of the check pass.
A start reads the older segments of its log twice.
