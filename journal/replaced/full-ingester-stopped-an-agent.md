**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# One new series at an ingester's limit stopped an agent

**Found by** the independent check of the clients.

**How it showed.** With `-ingester.instance-limits.max-series`, an agent that had been sent one series too many took no write at all, also after a restart.

**Cause.** At that limit Cortex takes the whole push back and answers 500, which passed for an outage. The agent tried that batch for ever.

**Fix.** That answer is a refusal. The series that the store has had in the last half hour are sent again, and the others get a 429. Halving alone would cost two pushes for each new series.

**Test.** `TestAnIngesterAtItsLimitStillTakesTheSeriesThatItHas`, on real Cortex.

**Cost.** One read and one more push for each such write. A series that has been silent for half an hour gets a 429 if it comes with a new one.
