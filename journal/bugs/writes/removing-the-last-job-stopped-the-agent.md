# Removing the last scrape job kept an agent from starting (9.10)

**Found by** a model testing the clients. The agent refused the reload, went on writing `up` = 0, and exited at its next start.

**Cause.** A configuration with no jobs was an error, to catch a wrong file. Prometheus takes one.

**Fix.** It is taken, with a warning in the log.

**Test.** `TestTheLastJobMayBeRemoved`, which failed before. `TestBadScrapeConfig` no longer expects the refusal.
