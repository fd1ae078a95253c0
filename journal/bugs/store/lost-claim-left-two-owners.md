# A lost claim left two owners, and two related losses (1.19)

**Found by** a model reading the journal. If the bucket lost a claim within 5 s of its takeover, the former owner went on acknowledging.

**Cause.** The fence was one object.

**Fix.** In a bucket, a new owner writes a copy of its claim before it lists the log. Each look reads both keys. An owner of 0.4.0 ignores the copy.

**Test.** `TestAnOwnerIsFencedThoughItsSuccessorsClaimIsLostAtOnce`.

**Cost.** A look takes three reads side by side, where it took two. A takeover takes one more write. A folder pays nothing.

## A crashed owner's newest segments vanished with no gap

**Cause.** What was left was just what an earlier crash would have left. The gap came only when a writer showed a lost position.

**Fix.** An owner notes its last acknowledged record in another object, at most once a second. A successor whose replay ends sooner writes a gap.
It is an object of its own, since a folder has no beats.

**Test.** `TestTheLossOfACrashedOwnersNewestSegmentIsAGap`.

**Cost.** One small write each second, for each log that takes records.

## Still open

Each has a marked test.

- **A segment of the last second before a crash vanishes, or the note does too.** A write that waited for its note would close the first case.
  That was not built: it doubles every write, and a power cut that takes the segment takes the note too.
- **A raw node's whole volume is empty, and only new nodes call it.** Every disk and every message is then that of a first start. It refuses readers once a node of the former store calls.
  Only a command that makes a store, in place of the first start, could tell the two apart. That would break every released way to install.
