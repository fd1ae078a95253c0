# No alert fired for a dead host

**Found by** an operator's walk through the runbook.

**How it showed.** A host dies with the agent that scrapes it. Its `up` series end and never turn 0, so `up == 0` is silent, and no shipped alert named the host.

**Cause.** Users bring that rule from Prometheus, whose scraper outlives its targets. Nobody is left to write a 0, and Terrace must not invent samples.

**Fix.** `deploy/monitoring/hosts.yaml` has a rule for hosts that had `up` within 6 hours and none for 3 minutes. It is served from summaries.

**Test.** `hosts_test.yaml`, run by promtool: a dead host fires once, and a reboot, a failing target and a removed target do not.

**Cost.** On the default fleet its two summaries reserve 3.4 GiB on each engine that holds one.
