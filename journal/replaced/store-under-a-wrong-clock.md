**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A wrong clock made the embedded store refuse, delete or drop

That a step made samples late was known from earlier tests. The independent check of the core found the rest.

| How it showed | Cause | Fix |
|---|---|---|
| After 70 s with the clock 2 hours ahead, every sample was late for an hour. After 3 days ahead, every write got 503 until that time was near. | The TSDB measures both of its limits on age from its newest sample, and pulses alone move that. | Both are measured from the present: the newest sample, or the store's clock if that is earlier. That clock follows a step forward only after an hour. |
| 40 days ahead for 3 hours, retention deleted every block. | It counted back from the newest block. | It counts [only the past that blocks cover](added-block-hid-the-log.md). |
| With a right clock, retention deleted up to 2 hours early, and summaries then differed from raw. | A block of late samples ends at the next even hour. | The same. |
| With the store's clock 15 minutes behind, live samples got 400, and were dropped. | The store refused them by its clock alone. | A forwarded sample has passed its agent's clock, so the store refuses it only for now. |
| A machine booted days ahead. Once its clock was set right, live samples got 400 for 45 s. | The step back was doubted like any other, so they were too old. | The limit on age follows a step back at once. That can only let more in. |

The TSDB has no option for its two limits, so each transaction gets them by reflection, and only while the head is ahead. A test fails if a later version lacks the fields.
The limit for samples in order never falls, even over a restart: a series can have a late sample after its newest, and the TSDB would take a second value for that time.
So after a step that lasts over an hour, or a start during one, live samples may still take the late path until that time comes. They are taken, but more slowly, and the log is not condensed meanwhile.

`TestAClockThatWasAheadMakesNoSampleLate`, `TestAClockThatIsSetBackLetsNoSecondValueIn`, `TestNothingIsTooOldByAClockThatHasJustBeenSetBack` and `TestASampleThatOnlyTheStoresClockObjectsToIsRefusedForNow` show it.
A sender whose clock is ahead, through an agent whose clock is too, now gets 503 in place of 400.
