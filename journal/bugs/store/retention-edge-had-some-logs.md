# At the end of retention a sum had only some logs' hosts (1.14)

**Found by** a model testing the store. `sum(orders)` was 5 for 16 over three days, with no warning.

**Cause.** Each log deletes by a horizon of its own, and clipped reads only by that.

**Fix.** A read of several logs begins at the latest of their horizons. The store's client drops older samples as it reads.
Raw nodes that evaluate a query are asked again, with that time, if their replies show that the query reaches before it.

A warning was the other option. Horizons nearly always differ by a few seconds, so every graph of the whole retention would have had one.

**Test.** `TestAReadOfSeveralLogsShowsNoTimeThatOnlySomeStillHave`.

**Cost.** The first calls of a query that reach over the edge are evaluated twice. That was not measured. A look-up of labels may still list a series that has only hidden samples.
