**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A clone at the same URL passed as its original

**Found by** reading, and reproduced by the independent check of the tiers.

**How it showed.** A copy of an agent's folder ran with the same `--advertise`, as in a second container. It acknowledged a write that summaries lacked after `terrace wait`.

**Cause.** A member is known by its URL and its network cards, and containers have no cards of their own. The aggregator asked the original for both.

**Fix.** An agent calls its own URL before its first write, and then each minute, or each second while that does not reach it. If another process with its id answers, it refuses writes and names the remedy. The controller could not tell: a clone looks like a restart, which must work without it.

**The first fix** took silence for no twin, and the independent check of it paused the original for 3 s as the copy started. But some networks never let a machine reach its own outside address. So the disk records that its URL has led home,
and from then on a start takes writes only once it has reached itself, or nothing listens there.

**One URL can lead each twin to itself.** Behind a proxy that did so, the clone got a 204, and summaries had 2 series of 3. An agent that finds its folder to be
[a copy](bug-agent-restored-with-the-store.md), or emptied, now has the controller call its URL before its first write, and until that reaches it.
A new name for every copy was rejected: each restored disk would leave a former member behind, with its stand-in and its warnings.

**A snapshot of a whole disk** passes for its folder, but is always in another boot or on another device. An agent with no cards now asks the controller then too.
That is also every plain restart of its machine, so it waits for one try and not for an answer.

**Twins that pass all that** were never found: a snapshot of a disk while no controller answered, or one of a machine's memory, which has the same nonce too. But both store markers under one name,
and an agent reads its own every 10 s, or every minute on Cortex. One that it has not issued now has it strike those times from its holdings, mark them again, draw a new nonce, and hold writes until the controller has called its URL.
So summaries take in what the clone wrote, and the clone stops.

**What is left.** Until that look, summaries lack the clone's writes and `as_of` does not say so (`TestASnapshotThatStartsWhileNoControllerAnswersTakesNoWrites`).
The independent check of this fix met the same for up to 15 s after an address had moved between two running twins.
Only a refusal of the clone's first write could prevent that. But until one twin writes after the other, the clone sees just what an agent sees after a plain restart or a pause, and those must write without a controller.

**Test.** `TestACopyOfAnAgentAtTheSameURLTakesNoWrites`. The script's write to the clone now gets that 503, so the script stops there. `TestACopyTakesNoWritesWhileTheControllerReachesItsOriginal` is for the call from afar, and `TestASnapshotOnAMachineWithNoCardsTakesNoWritesBesideItsOriginal` for a snapshot.
`TestTwinsFindEachOtherByTheirMarkers` and `TestASuspicionTellsACopyOfTheProcessFromItself` are for the markers.

**Cost.** One call a minute. An agent whose URL is silent to itself holds its first write for a second, or refuses writes if it was not so before. A copy needs the controller once. After a boot, an agent with no cards makes one more call, and holds writes for up to 4 s if the controllers are silent.
