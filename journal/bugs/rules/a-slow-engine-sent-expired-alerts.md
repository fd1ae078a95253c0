# An engine with a slow clock sent only expired alerts (32.26)

**Found by** a model testing rules under wrong clocks.

**How it showed.** The raw node and the only engine were killed, and the engine returned 10 minutes behind. `TerraceRawStoreDown` never paged, and a firing alert was resolved.

**Cause.** A firing alert ends 4 minutes after it is sent, by the engine's clock, and Alertmanager judges that by its own. Only a round corrects an engine's clock, and rounds need the store.

**Fix.** The engine reads the time in Alertmanagers' replies. While it does not reach the store, and is 20 s or more behind all of them, it moves the ends of firing alerts by the least difference.

| Option | Outcome |
|---|---|
| Vote on the clock without the store | Argued. The controller is the only other voice then, and a tie moves nothing. |
| Always go by Alertmanager's time | Argued. A proxy whose clock is ahead would keep a dead man's switch firing after all engines had died. |

**That made a new bug,** which a model testing the fix found. When the store returned and a round corrected the clock, `TerraceRawStoreDown` got no resolve, and expired 220 s later.
Only the mirror has built-in alerts, and by the corrected clock this one had long expired. The mirror now takes how far the clock was behind off such an alert's age.
Doing so for all alerts was tried. A firing one was then taken up with the start that the slow clock had given it, and was resolved and paged again.
`TestAnAlertThatASlowEngineSentIsResolvedOnceItsClockIsRight` fails both without this and with that. The tester's script then got the resolve, in one run.

**Tests.** `TestAnEngineThatStartsBehindWithoutTheStoreSendsNoExpiredAlerts` fails without the fix. `TestAnAlertmanagersClockDatesNoAlertWhileTheStoreAnswers` bounds it.
In one run of the tester's script, the outage paged once and nothing was resolved.

**Cost.** No more requests. If every Alertmanager's replies are dated ahead, alerts that are sent during an outage of the store expire that much later. Their starts still go by the slow clock.
