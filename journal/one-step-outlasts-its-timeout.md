# One step of huge histograms outlasts its timeout (5.13, open)

It was a known issue. `TestOneStepOfTheLargestHistogramsStopsAtItsTimeout` shows it.

**Cause.** Prometheus's engine adds native histograms in quadratic time, and does not look at its context within a step.

**Considered, and not built.** Abandoning the evaluation would leave it using a core and memory that nothing counts. Sending the
refusal while it runs on would end the client's wait, but not the work. A full fix needs a change to that engine.
Such a step also outlasts [the limit of 25 s](overloaded-queries-get-no-reply.md).

The row's other half, a controller that took minutes to lead, was seen once and has not been looked into.
