# A stuck edit raised no alert (4.13)

A model testing the rules found it, with stuck-edit-never-raises-rollout-stuck.py.

**Cause.** `TerraceRolloutStuck` read the large plan's staged generation. Past 128 queries, edits go to the small plan. A partial generation was missed too.

**Fix.** The alert reads `terrace_controller_building_generation`, which covers both. The old metric keeps its meaning.

**Test.** `TestAnEditThatIsBeingBuiltShowsInTheMetrics`.

**Cost.** Operators must load the new alerts file. An hour of edits with no pause between their builds also raises the alert.
