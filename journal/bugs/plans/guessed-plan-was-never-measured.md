# A plan that came before its data was never measured (5.9)

It was a known issue. `sum by (k) (later)` was admitted for about 10 groups and then got 100,000. Nothing noticed until an engine's disk was full, which takes
as long as the history. Nothing at all noticed a plan that agents could not keep up with, since no node reports that.

| Option | Verdict |
|---|---|
| Refuse such an install, or hold its generation until there is data | `terrace up --queries` and `terrace wait` would fail or hang on every new cluster. |
| Make a new generation whenever the data comes | Every new cluster would build its history twice, and most guesses are harmless. |
| Have engines report each summary's groups | It shows nothing of the agents' work: `sum(x)` has one group, whatever its series. |
| Measure again, and plan again only if the plan is wrong for the result | Chosen. The leader already measured some guessed summaries for their scrape interval, and one measurement now serves both. |

The plan is wrong if its engines have no room for the measured groups, or if the same queries would today be refused, served less or stored less.
The last was missing at first. On 125 hosts a fresh plan fitted by asking agents, so a guessed one with three times its cells stayed, and fell two minutes behind.
That takes a whole plan, so it is tried only when a summary is over its guess and has grown by a quarter since the last try.
A query that fits nowhere goes to raw, as one that has grown does. It is not taken back: it is active, and its owner's rules may be running.

The first version measured such a summary every hour for good. That read the samples of silent hosts, and failed `TestASilentHostCostsNoReadsOfSamplesUntilItWrites`.
A summary is now left alone once it has series and has stopped growing, and a host that lacks all the metrics is not read.

**Tests.** `TestAGuessedPlanThatAgentsCannotKeepUpWithGoesToRaw`, `TestAPlanThatIsAdmittedBeforeItsDataIsMeasuredOnceThatComes` and `TestAGuessThatIsTooLowCostsNoRolloutWhileThereIsRoom`.
They replace the marked `TestAPlanThatIsAdmittedBeforeItsDataStillFits`. That asked the planner for one verdict with and without a measurement,
which none can give: without one, its input is the same for 10 groups and for 100,000.

**Cost.** Data that comes after a time T is measured within another T, and within an hour. Until then the engines' budgets are the only guard.
