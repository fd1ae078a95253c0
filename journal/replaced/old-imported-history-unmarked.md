**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Imported history over 51 hours old never reached summaries

**Found by** the independent check of the operator's tools.

**How it showed.** The store had old blocks of a host, which began to write through an agent seconds before a plan with a long history was installed. In about every second
try the planned query had no series, with error 0, where the store said 40.

**Cause.** A first claim looked for earlier samples only in the times that the agent keeps. Its marker already allowed for plans that the agent had yet to see, and its search did not.
An engine that had begun on history with the roster of before then had no reason to build it again.

**Fix.** The search reaches as far back as the marker, a year. Mending the engine's order alone would leave the case of an agent that has not been handed the plan.

**Test.** `TestANewSourcesHistoryIsMarkedHoweverOld`.

**Cost.** On Cortex, the one look-up for a new source also asks the store gateways, and `max_query_length` must stay off.
