# A restore on a clock that was behind hid its hole (17.2)

**Found by** a model checking a record of requests. With the agent down, answers lacked 60 acknowledged samples, and had no warning.

**Cause.** The gap ended 10 minutes after the later of the backup's last record and the clock of `terrace restore`.

**Fix.** The log's first owner moves that end to 10 minutes after its own clock. A raw node's clock must be right for it to take writes.

**Test.** `TestARestoresGapEndsByItsFirstOwnersClock`.

**Cost.** If the store starts long after its restore, the gap covers that time too.

**What is left.** If the first owner's clock is behind too, later times get a gap only once a node shows a position from them.
