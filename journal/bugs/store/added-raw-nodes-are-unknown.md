# Running agents did not use added raw nodes (bug 9.7)

A model testing the operator's tools found it. A fleet grew from one core machine to three, and the first was stopped. A running agent then took no writes, though the other two served every log.

**Cause.** A client asked only the addresses that it was started with who owns a log.

**Fix.** A client also remembers the last eight addresses that it has learnt. It learns each owner that it is sent to. That alone would fail an agent whose one log never moved, so each `confirm` reply names two other owners too.

**Test.** `TestAnAgentUsesRawNodesThatWereAddedAfterItStarted`.

**Cost.** Two addresses in each such reply. They are kept only in memory, so a node that restarts needs a live address in its settings. An agent whose log has not moved learns of new nodes within about two minutes.
