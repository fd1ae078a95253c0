# `plan suggest` printed entries that did not serve the requests that they counted

**Found by** the independent check of the operator's tools.

**How it showed.** A query of two panels got the history and the step of the last one alone. An hour of yesterday got no history. A graph that was not aligned was suggested, stayed raw, and was suggested again.

**Cause.** A query's record kept only the step and the length of its latest request.

**Fix.** It keeps what all its requests under one generation need: their steps, how far back they begin, and whether any is on a grid.

**A bug that this caused.** The independent check of the fix viewed one panel once at 90 days, which is past the retention. That entry was refused, no query was blamed, and the innocent ones were left out with it.
An entry that is refused now first gives up its odd requests, and the longest history is suspected first.

**Tests.** `TestASuggestionCoversEveryRequestThatItCounts` and `TestOneOddRequestCostsNoQueryItsSuggestion` in `internal/planning/suggest`.

**Cost.** None to speak of. A record keeps at most eight steps.
