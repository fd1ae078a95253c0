# After a restore, a quota refused active series (bug 2.11)

A model checking a record of requests found it. A team was at its quota with series newer than the backup. After the restore another host took the room, and the first host's next scrape got a 400.

**Cause.** The store had lost the series, so it counted them as new before their agent had resent them.

**Fix.** While an agent owes a log samples, a limit answers its writes with 503. The resend makes the series active again, and the retry passes.

**Test.** `TestLostSeriesKeepTheirRoomInAQuota`.

**Cost.** The team can be over its quota by the series that it had lost. A flooding sender gets 503 in place of 400 until its own agent has resent.
