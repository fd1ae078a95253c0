# A lost claim left two owners, and two related losses (1.19)

**Found by** a model reading the journal. If the bucket lost a claim within 5 s of its takeover, the former owner went on acknowledging.

**Cause.** The fence was one object.

**Fix.** In a bucket, a new owner writes a copy of its claim before it lists the log. Each look reads both keys. An owner of 0.4.0 ignores the copy.

**Test.** `TestAnOwnerIsFencedThoughItsSuccessorsClaimIsLostAtOnce`.

**Cost.** A look takes three reads side by side, where it took two. A takeover takes one more write. A folder pays nothing.

## Still open

No code was tried for these two. Each has a marked test.

- **A crashed owner's newest segments vanish.** What is left is just what an earlier crash would have left, so no reader can tell. The gap comes when a writer shows a lost position.
  Only a second write before each acknowledgement would show it at once. The head in each beat would miss the last second, and a power cut that takes the segments takes the beat too.
- **A raw node's whole volume is empty, and only new nodes call it.** Every disk and every message is then that of a first start. It refuses readers once a node of the former store calls.
