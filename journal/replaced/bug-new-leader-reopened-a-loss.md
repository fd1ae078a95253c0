**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A new leader's first pulse refused reads

**Found by** the history checker, with seed 60173.

**How it showed.** As all controllers came back, one raw read was refused with "agents have yet to send them again". The ring had been whole for 41 s, and had a lasting loss.

**Cause.** A pulse calls a ring clear only if the store lists each loss that answers warn of. A new leader wrote its first pulse before it had read that list, and took it for empty.
A reader that had yet to find the leader went by that pulse.

**Fix.** A leader that has not been watching reads the list before it calls a loss unlisted.

**Test.** `TestANewLeadersPulsesDoNotReopenALossThatIsWarnedOf`.

**Cost.** That first look can take 2 s longer. If the list cannot be read by then, the pulse is as it was.
