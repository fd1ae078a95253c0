**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# After a clock had been ahead, a loss was dated in the future

**Found by** following a lead of the independent check of the operator's tools, on a build whose clock can be set.

**How it showed.** The store's and the controller's clocks were 2 hours or 3 days ahead for a minute. A minute later the store was restored, and an agent was emptied.
Answers had 0 of 40 acknowledged samples, and no warning. An agent that kept its disk did mend the loss, since it looks for its own marker.

**Cause.** A loss begins at the newest pulse that is left. Pulses only rise, so they stay ahead until the wrong time comes. Nothing had arrived in such a span, so every agent signed whole. Direct writes went the same way.

**Fix.** The leader notes when it finds its pulses ahead, and by how much. A pulse of that stretch is dated that much earlier.

**Test.** `TestALossIsDatedByTheClockThoughPulsesAreAhead` in `internal/role/controller/rules`.

**Cost.** Until the wrong time has come, a loss begins no later than when the clock was set right, so agents send more.

**What remains.** Only the last such stretch is kept. If no controller ran when the clock was set right, its pulses are dated late by as long as none did.
