**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Warnings of lost writes were dropped at random

**Found by** the history checker, with seed 60173.

**How it showed.** After `clone a stopped agent` and `cut the power of all rings twice`, the checker waited in vain for answers whose warnings it could explain.
It was first taken for a false warning of the destroyed clone, caused by overload. The logs show that the first cut was real, and each of the ten warnings was right.
The eleventh was "4 more warning annotations omitted".

**Cause.** A cut of power leaves several losses on each ring, and each had a warning of its own. A response keeps ten warnings, as Prometheus does, and drops the others at random.
So an answer could lack the warning for one of its holes, or for all of them beside many warnings of the query itself.

**Fix.** Losses that overlap and have one cause share a warning, which names the most agents that any of them waits for. Warnings of losses do not count towards the ten.

**Tests.** `TestNoLossIsLeftOutOfTheWarningsHoweverManyThereAre`, and `TestAResponseWarnsOfEveryLoss` for the HTTP API.

**Cost.** None.
