# Instant requests of a planned query went to raw (5.10)

A model testing the tiers found it, with planned-instant-binds-to-the-coarse-summary.py: a `topk` with `steps: [1h]`.

**Cause.** The binder preferred a fine grid only among the summaries of one way. Between ways, and between plans, it looked only at history.

**Fix.** For an instant request, a way or a plan with a coarse grid ranks below one with a fine grid, and above one whose history is too short.
That alone did not mend the script: its fine summary is of the operand. So a coarse way also gives way to fine summaries of the operands.

**Test.** `TestAnInstantQueryPassesOverAWayWhoseGridIsCoarse`.

## Saved choices of a dashboard

Two saved choices were not planned either: several values in `{__name__=~"$v"}`, and All with its own `allValue` in `by ($v)`.
The importer filled in one value at a time, and never read `allValue`. It now also plans the saved choice.
`TestASavedChoiceOfSeveralValuesOrOfAllIsPlanned` checks the expressions. They were not tried on a cluster.
