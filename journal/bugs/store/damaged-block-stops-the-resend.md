# One damaged block stopped the resend of other hosts (bug 2.13)

A model following earlier leads found it. After a restore, an agent owed one late sample over a damaged block. Another host, with nothing in that block, got back 60 of its 360 samples.

**Cause.** The agent always resent the newest owed hour of the whole log, and began again at any error. So it never reached older hours.

**Fix.** If a batch fails although the log's owner answers, each of its sources is tried alone. The hour of one that still fails is set aside until all else is resent, and is then tried again. Without the question to the owner, an outage would cost a timeout for each source.

**Test.** `TestADamagedBlockHoldsUpOnlyItsOwnSourceAndHour` fails without the fix. The case that first showed it is `damaged-block-stops-the-resend-of-other-hosts.py`.

**Cost.** A failed batch takes up to two more calls for each of its sources.
