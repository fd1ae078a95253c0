**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# While a loss waited for a dead agent, status called no agent late

**Found by** the independent check of the operator's tools.

**How it showed.** An agent died as the store was restored. 80 s later reads were refused for its sake, and status said "Late agents: 0".

**Cause.** An agent became late when a round ended with a stand-in's answer for it. The store refused the stand-in too, so no round ended.

**Fix.** A shard's report also lists each member for which neither it nor a stand-in has answered since the last round. The first such member ends a round, so several may take several rounds to show.

**Test.** `TestAStoppedAgentIsLateWhileTheStoreRefusesItsMarkers` in `test/simulation`. `TestAnAgentThatIsBackIsNotLateThoughAnotherEndsEachRound` shows that a member leaves the list by its own answer.

**Cost.** An aggregator that reaches only the controller lists its agents as late, until no engine has asked it for a minute.
