# `terrace status` printed a label's control characters

**Found by** the independent check of the guards.

**How it showed.** A `host` label with an escape and a line break, written straight to the store, cleared the terminal and forged a "Problem:" line.

**Cause.** One message formatted a source with `%s`. An aggregator's reason for leaving a source out of a measurement did the same.

**Fix.** Both quote it.

**Test.** `TestStatusQuotesASourcesLabel`. The first script passes.

**Cost.** None.
