**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A cluster that restarted on a full store refused raw reads until there was room

**Found by** the independent check of the fixes for full disks. 3e0808c served those reads.

**Cause.** After a start that no leader watched, reads wait until agents have confirmed their writes, for 12 s at most. Those ran from the notice, which a full store does not take.

**Fix.** They run from when the store can first be read. The start is then judged as if no agent had answered: it passes if the store has its own folder and was not cut off by a loss of power, and otherwise answers warn
until the agents can confirm. A loss that is known still refuses reads, since nothing can be sent again.

**Test.** `TestAnUnwatchedStartOnAFullDiskIsReadAsIfAgentsWereSilent`. The script holds. `TestAMarkerThatIsGoneIsReportedThoughTheStoreTakesNoWrites` checks what this relies on: an agent that misses a write still tells the controller.

**Cost.** Such a start takes the whole 12 s.
