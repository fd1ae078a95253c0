# A pattern on the metric's name counted every late host (3.13, in part)

What this entry leaves open is ended by [a later one](../../decisions/the-census-names-suspects.md).

A model checking a record of requests found it, with pattern-on-the-name-counts-unrelated-hosts-behind.py: 5 sources behind, for 0.

**Cause.** A census has hashes of names, so any pattern but a list stood for all metrics.

**Fix.** The engine asks the store which names match, once a round for each pattern, and counts by that list. Names in the census would take ten times the room.
If the store does not answer in 0.5 s, or over 255 names match, the count is for all metrics as before. It is never too low by this.

**Test.** `TestAPatternOnTheNameCountsOnlyTheHostsOfItsMetrics`. It failed, with the old count, while an empty list still stood for all. The script passes.

**Left.** A label with over 8 values on a host matches anything there. The last round's count stands if over 500 sources are suspects.
`TestALateHostOfManyJobsIsNotBehindOnOneThatItLacks` shows the first.

A model reviewing the guarantees found that a raw answer also counts hosts that have just come back as silent, until the next round: `TestAHostThatIsBackIsNotSilentInARawAnswer` gets 12 for 0.
A census counts silent hosts and does not name them, so the engine cannot ask the store about them. No fix was tried.
