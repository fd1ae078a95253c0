# The lag hid stale summaries (5.14)

A model testing overload saw `terrace_engine_lag_seconds` at 26 or less while a summary was over 200 s behind.

**Cause.** It was the age of the last round. Rounds can end while pulls of panes do not.

**Fix.** The metric and status give the worse of that and the lag of the stalest active summary. That is the age of its newest panes'
`as_of`, or of the first pane that it lacks. A summary with no panes, or one that has outgrown its room, has its own reports.

**Test.** `TestTheLagCountsPanesThatAreLateWhileRoundsGoOn`.
