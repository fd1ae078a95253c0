# Status called a drained engine stoppable while it served the outgoing generation

**Found by** the independent check of the operator's tools, from a lead in the code.

**How it showed.** The only engine was replaced as the manual says, and stopped when status said so. Graphs at 15 s steps went to raw, or got a 503, until the new generation was complete.

**Cause.** Status counted an engine's summaries in the active and the staged generation. The outgoing one, which answers at fine steps meanwhile, came later and was not added.

**Fix.** It is counted.

**Test.** `TestADrainedEngineIsNeededWhileItHoldsTheOutgoingGeneration`.

**Cost.** A drain ends later, when it really has.
