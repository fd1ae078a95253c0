**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Agents did not send again what they had, if they did not know when it arrived

**Found by** the independent checks of the operator's tools, of the write path and of Cortex.

**How it showed.** After a restore or a power cut the store had 0 of 40 acknowledged samples and no warning, while the agent had all 40, confirmed the repair, and served them in summaries.
The agent had refilled an emptied disk, had been upgraded from the first release, or had adopted history that was loaded directly. On Cortex a sample that was 20 s late was lost in the same way.

**Cause.** A store loses writes by their arrival, and an agent finds samples by their time. Its record of late arrivals took "no entry" for "nothing came late".
And it judged lateness by age, where Cortex goes by order.

**Fix.** An arrival that is not known counts as now.

- Each refill notes what it copied. A resend takes all entries since the loss began, and not only those up to its end.
- An earlier release's note is completed from the member's own markers. Taking everything for late would have had a whole fleet send two days again at the first restart of a replica.
- The sample store tells which samples came behind a newer one of their series. A second writer sees that in its read-back. An owner that has had a rival sends all of the last four hours.
- An agent at a new address looks for its former member's last marker.

Having the resend wait for a refill was rejected. Refills now wait for the repair, so that would be a deadlock.

**Tests.** In `internal/role/agent`: `TestAnAgentThatHasRefilledItsDiskSendsLateSamplesAgain`, `TestAYoungSampleThatWasOutOfOrderIsSentAgainAnHourLater`,
`TestSeriesThatOvertakeEachOtherAreNotSentAgain` and `TestAnAgentUnderANewNameAnswersForItsFormerOne`.

**Cost.** A loss soon after a refill has that agent send up to 51 hours again. On Cortex, soon is four hours, and a replica's restart counts.
