# Wrong clocks rewrote points, or stopped mends (32.23, 32.24, 32.27, 32.28)

**Found by** a model that tested release 0.5.0 with one clock wrong at a time.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An engine started 10 minutes behind, and rewrote five points by a later version of their rule. | Installs that seem to lie ahead count as made now. That was decided before the clock's first vote, and never again. | An install that the clock had a say in is dated again whenever the clock is set. | `TestAnEngineThatStartsWithASlowClockRewritesNoPoint` |
| An edit just after a slow controller took the lead did the same. | With no engine's report yet, the leader dated versions by its own clock. | An install of rules waits up to 6 s for a report, if any engine is up. | `TestALeaderThatHasHeardFromNoEngineWaitsForTheirTimeBeforeItDatesRules` |
| A machine's clock was set back by an hour, and up to 9 of 30 groups were no longer mended. | `Truncate` dropped the monotonic reading of the next turn's time. | The time keeps it. | `TestAMendersTurnsGoByTheMonotonicClock` |
| A raw node's clock was set right while the engine was down, and 21 of 22 sums stayed low. | Its records looked 8 minutes older than they were. | A log's recent changes reach 10 minutes further back. A clock that is further behind takes no fresh samples. | `TestTheChangesOfTheLastWhileAllowForAClockThatWasBehind` |

**Set aside.** An engine could take no rules until its clock is confirmed. But one that starts in an outage must page for it.

**Cost.** An engine that starts evaluates 10 more minutes of its rules again. **Left:** with every engine down, the leader's own clock dates an edit.
