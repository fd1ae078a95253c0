**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# An agent that was upgraded before the last controller still counted as an old one

**Found by** the independent check of the operator's tools.

**How it showed.** A fleet was upgraded machine by machine, and its core machines ran agents too. The next restore warned for good, though all 453 samples were back. From the first release, the plan was never made again.

**Cause.** An agent says what it is only when it enrols. A leader of an earlier release dropped that, and nothing made the agent enrol again.

**Fix.** The reply says whether the catalog has kept it, in a format that no earlier replica can write. Until then the agent enrols again, at pauses that double from 5 s to 10 minutes, and before it signs for a loss.

**Test.** `TestAnAgentThatWasUpgradedBeforeItsControllerSaysSoAgain` in `internal/role/agent`.

**Cost.** Those calls, from agents that are upgraded first.
