# A reload that relabelled series left doubles and holes (9.8)

**Found by** a model testing the clients, with an agent and a Prometheus that reloaded the same file.

**Cause.** The labels that a job's rules set were kept in a hidden label of each target. A new rule so made a new target, with another offset in the
interval. The old target ended its series at the old offset, and the new one began at its own.

**Fix.** The hidden label only names the job, and the collector looks its settings up. A staleness marker that follows a reload finds the
labels that its series had by the loop's reference to it.

A model testing that fix showed the same for external labels, which were in such a label so that the old series would end.
They now change a metric rule that does nothing, which ends the old series too, at the same offset.

**Test.** `TestAReloadThatRelabelsSeriesKeepsTheTarget`, which failed before.
