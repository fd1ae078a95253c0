# Summaries answered where Prometheus fails

**Found by** the independent check of answers. The second case was known by reading.

**How it showed.** A join to a metric with duplicates on its "one" side gave a value, where Prometheus and raw give 422. So did a long `increase` over two series that differ only in `__unit__`.

**Causes.** Prometheus looks for duplicates only if the other side has series. An agent joins over its own sources, and on the host with the duplicates that side was empty.
`increase` drops `__type__` and `__unit__` with the name, and fails if two series are then the same. The summary added them up. The two may be hours apart, so no pane sees both.

**Fix.** Agents and stand-ins check the "one" side whatever the other has, and leave the pane to raw. A cell of rises records the type and unit of its samples, and a window with two kinds in one group goes to raw.

**Not chosen.** Watching for equal labels within a pane misses a gap of over 21 minutes. Leaving a window undecided wherever a typed series starts would never serve a sender that sets these labels and has churn.

**Tests.** `TestAJoinWithDuplicatesOnItsOneSideIsLeftToRaw` and `TestAnIncreaseOfSeriesThatDifferOnlyInAUnitIsLeftToRaw` in `internal/execution/evaluate`.

**Cost.** Blocks have version 4, with four more bytes in a cell of typed series. Panes that were saved before count as having neither label. A group also goes to raw while only part of a fleet sends these labels.
An agent hashes one side of each join a second time.
