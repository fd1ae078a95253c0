# An engine on an old disk answered from a retired generation (8.8)

**Found by** a model's checker of 0.4, which flagged answers from generation 2 after 4 had become active. [A later study](../../measurements/suspicions-and-closings-of-0.5.md) found a cause, and marked a test.

**Cause.** An engine serves its saved catalog until a controller answers. With none in reach, its rounds made the saved panes fresh, seven generations late. The values were right.

| Option | Why, or why not |
|---|---|
| Serve no summary until the store confirms the saved catalog | Tried before. Any install changes the store's digest, so it took right answers off summaries. |
| Always follow the catalog's log while no controller answers | It might mend 30.11 too. But a cut-off engine would learn that its summaries have gone to engines which it cannot reach, and give up its own. |
| Take the whole catalog from the log | It would name installs that the engine lacks, and their rules would stop. |
| Once after a start, take the generations and their places from the log, if a saved one is no longer in use | Chosen |

**Fix.** The first round that reaches the store gives the controllers a second. If none has answered, it reads the catalog's log, which has the plans too.

**Tests.** `TestAnOldDiskBringsBackNoRetiredGeneration` is no longer marked, and now also demands that the engine returns to summaries.
`TestAnEngineThatStartsCutOffKeepsAGenerationThatIsStillInUse` fails if the log is taken whenever it differs. Both are simulated.

**Cost.** While the controllers hang, the first round ends up to a second later, and three more if the catalog's log hangs too.
An engine that restarts cut off from the other engines and the controllers, after a rollout that it has missed, may now need raw samples where it had the retired plan's panes.

**Left.** The saved generation still serves if that one read fails, or if the log has a gap that follows the saved position. An engine that loses the controllers while it runs is 30.11.
