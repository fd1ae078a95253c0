# A removed agent stayed late, and a stopped one counted as ready

**Found by** the independent check of the operator's tools.

**How it showed.** After `terrace node remove`, status listed the agent as late and down, and `TerraceAgentsLate` kept firing. With one of three agents paused, status said that three were ready.

**Cause.** Aggregators were not told of a removal. And they counted an agent as ready if it had ever delivered a pane of the generation.

**Fix.** A roster marks a removed member, and an aggregator leaves one that is late out of its report. If it enrols again, the mark goes. A late agent is not ready.

An agent that had only been paused or cut off came back without enrolling. It then kept the mark: status hid it when it was next late, plans ignored its budget, and a repair did not wait for it.
Now its aggregator tells it of the mark in each round, and it enrols.

**Tests.** `TestAStoppedAgentIsNotReadyAndOnceRemovedNotLate` and `TestARemovedAgentThatReturnsCountsAgain` in `test/simulation`. The script holds.

**Cost.** A removal changes the rosters that list the agent. One that an earlier release removed must be removed again.
