# A refusal gave a false cause, suggestions were refused, and a rename rebuilt everything

**Found by** the field trials.

| How it showed | Cause | Fix |
|---|---|---|
| A plan that lacked engine memory showed its sketches "moved up from the agents", where they needed 1.3 KiB of 12 MiB | Under pressure the search takes any relief, however small | A refused plan's summaries move back down, unless that makes its overflow 5% worse. A looser error target is among the advice. |
| A plan was refused for the size of a metric that did not exist | The size was a guess, and the refusal did not say so | It says so, and how to declare one. |
| The output of `plan suggest` was refused | Nothing planned it, and it could hold steps or a history that a query file cannot | Each entry is read back, and all are checked beside the installed queries. What does not fit is left out, with a comment. |
| Renaming or reordering queries made a generation | Queries were compared with their names, in order | They are compared as a set, without. The record and its report take the new names, and the nodes keep their plan. |

Comparing plans would not do for the last, since sizes are measured again and the same queries may get other roll-ups. An automatic plan reads its queries before it takes its turn, so it now checks that no rename came in between.

**Tests.** `TestARefusalLeavesSketchesWhereTheyHaveRoom` in `internal/planning/planner`, the test of `internal/planning/suggest`, and `TestRenamingQueriesBuildsNothing` in `internal/role/controller`.

**Cost.** `plan suggest` measures the fleet, up to ten times. A query that is added still makes a generation even if it needs no other summary, because engines take error targets from the plan.
