# A takeover went by an old notice (32.14)

**Found by** a model testing rules.

**How it showed.** An engine was killed just after it paged the second of two late incidents. The next repeated the first one's resolve, so a live alert was resolved, and paged again.

**Cause.** A notice went to Alertmanager at once, and to the other engines at the next tick. Only resolves waited for the disk.

**Fix.** All notices pass through one outbox. A change goes to the other engines and the disk first. That replaces the wait of resolves, which held the rule's lock.

**Test.** `TestACrashJustAfterALatePageResolvesNoLiveAlert`.

**Cost.** A page waits for a round trip and a save, for 250 ms at most. If either takes longer, the window is open again for that page.
