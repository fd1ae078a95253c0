# A plan that could not fit was admitted on an empty pane, or on none (34.2, 34.3)

**Found by** a model testing budgets. 50,000 live series were planned as one group, and the query went to raw after three generations.

**Causes.** A summary was sized by the pane at the next time of its grid. That is empty with steps of an hour, for `rate(x[1m])` at scrapes of 30 s, and for a late host beside a punctual one.
A job that had ended was not evaluated at all. Churn was not measured, though a pane is as wide as its tile's keys. An install for which nothing could be measured was admitted on assumed sizes.

**Fix.**

- A measurement first finds each series' newest sample in the last hour. It evaluates a pane at the newest of those times, and at up to three more for the series that are over 20 s older, and counts the groups of all.
  Each source counts with its own last five minutes.
- If the hour had half as many series again as are present, it also counts the groups of each half hour. Engines are charged for twice the new groups of the calmer half.
- The sizes of a part of the fleet are divided by its share. If nothing could be measured, an install that needs a new summary is refused, with a message to try again. One that only drops summaries goes through.

**Tests.** `TestASizeComesFromPanesThatHaveTheirSamples`, `TestSteadyChurnIsMeasuredAndOneDeploymentIsNot`, `TestAPartOfTheFleetStandsForTheWhole` and `TestAnInstallIsRefusedWhileNothingCanBeMeasured`.
The last replaces the marked test of an install that was never measured. Three other tests installed while nothing could be measured. They now have a part of the fleet measured, and keep their assertions.

The script that showed churn groups by `pod`. The planner leaves such a summary to raw if it does not fit, and the install says so, which that script counts as the bug.
A copy with another label's name fails on 0.5.0, and is now refused.

**Options not taken.** All groups of the last hour would be simpler, but one deployment would double a summary by pod, and one flood of ids would send it to raw.

**Cost.** A stand-in reads an hour of samples for a measurement, in place of five minutes. A summary with late or slow series takes up to four panes in place of one, and one whose series churn takes sixty more.
No new summary can be installed while all aggregators are down. Scaling errs high where the absent hosts have the same groups as the rest.

**The fix's own bug.** At first a stand-in measured each silent host at its newest sample of the last day. A model testing the fix found that this added up all the hosts that had left:
one live host of 2,000 groups counted as 24,000, and was refused. A stand-in now looks back an hour, as an agent does. `TestAStandInMeasuresALateHostAndNotThoseThatLeftHoursAgo` failed before that.
Hosts that left within the hour without ending their series still count, since they look like late ones. So for an hour after all hosts are replaced, a summary with groups of
each host measures double, and may be refused though it fits. That cost is new, and `TestAHostThatWasReplacedWithinTheHourIsNotCounted` is marked.

**Not covered.** A host that is over an hour late, unless its agent is up and has no punctual host. Nothing tells it from one that has left. Also churn that began under half an hour ago, and a job with a short window that last ran over an hour ago. Those are found while the plan runs.
So is one agent that has most of the groups and can never be measured. `TestAHostThatIsOverAnHourLateIsMeasured` and `TestAYoungMetricThatWillNotFitIsRejectedThoughItsAgentIsNeverMeasured` are marked.
