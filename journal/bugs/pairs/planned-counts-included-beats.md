# A planned query with no metric's name counted the beats of pairs (bug 33.1)

A model that tested the core found it. A pair sent 12 series, and `count by (job) ({job="app"})` gave 16 from summaries, with a bound of 0.

**Cause.** Stand-ins read through `replica.View`, which hides beats. An agent merges its copy as it scans, and offered the beats to any selector that did not rule their name out.

**Fix.** The scanner, which every series of either store passes, takes no beat. The agent still merges for itself, since the view holds all copies in memory at once. A test now holds both to one oracle.

Panes of 0.5.0 are built again only where a selector could match a beat. An engine does not load them, an aggregator passes over its archive of them, and a stand-in answers for an agent whose reply does not say that it hides beats.

| Option for the old panes | Outcome |
|---|---|
| Raise the version of plans | Every summary of every cluster is rebuilt, and agents that are yet to be upgraded make the same panes again. |
| Have the planner add a matcher on the name | It mends old agents too, but engines of 0.5.0 would not find the summary after going back. |
| Mark replies and files | Chosen |

**Tests.** `TestAnAgentsCopyShowsWhatTheStoreShows`, `TestSavedPanesThatMayCountBeatsAreBuiltAgain` and `TestAStandInAnswersForAnAgentThatMayCountBeats`.

The first version trusted aggregators and other engines. A model that tested it upgraded the engine first, which took the old panes again and kept them.
Aggregators now mark their replies too (`TestPanesThatMayCountBeatsAreTakenOnlyFromAnAggregatorThatHidesThem`), and an engine does not copy such a summary from another.
