# A reload that relabelled series left doubles and holes (9.8)

**Found by** a model testing the clients, with an agent and a Prometheus that reloaded the same file.

**Cause.** The labels that a job's rules set were kept in a hidden label of each target. A new rule so made a new target, with another offset in the
interval. The old target ended its series at the old offset, and the new one began at its own.

**Fix.** The hidden label only names the job, and the collector looks its settings up. A staleness marker that follows a reload finds the
labels that its series had by the loop's reference to it.

**Left as it was.** A change of external labels still makes new targets, on purpose. Without that, the old series would count too for five minutes.

**Test.** `TestAReloadThatRelabelsSeriesKeepsTheTarget`, which failed before.
