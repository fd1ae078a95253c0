# An owner deleted the snapshot that its bucket had gone back to (31.1, 31.22)

**Found by** a model that tested the store on a bucket. The bucket went back under running raw nodes. The owner had merged 12 blocks since the snapshot,
so the merged block was gone, and five minutes later it deleted the 12 as well. It also deleted the snapshot's only manifest, and the log never opened again.

**Cause.** An owner judged the bucket by the manifest in its memory. Its one check, of its own claim, saw only a snapshot from before that claim.
Three leads had the same cause: a sweep took no look at the fence, records were acknowledged beyond the hole that a snapshot leaves, and a backup did not read the note of a log's end.

**Fix.** `objectlog/goneback.go`.

- Each look that acknowledges a segment also reads one byte of the segment before it, or of the manifest that has replaced that.
- The manifest in force is read before a manifest is written, again in the look that puts that in force, and before each batch of deletions.
- A checkpoint reads one byte of each file that it newly names. A merge that was under way at the snapshot's return has lost some.
- An owner that misses an object stops. It deletes any manifest that it has just put on top of the snapshot, and notes its last record. The next owner makes a gap of that,
  so the loss shows even where no agent has a position, as in a log that has only imports.
- A backup fails if the log ends before its owner's note.

**Options and wrong guesses.**

- The study advised reading the manifest before commits and deletions. That alone leaves the acknowledgements beyond a hole, and a merge that names lost files.
- Stopping whenever the manifest is absent would make the loss of its two copies fatal, which the next checkpoint used to mend. Every snapshot has a manifest, so an owner that finds none, and all its files, writes it again.
- New files were first checked by a listing. With listings of 5 s, a stopping node then missed its handover. Reads side by side do not.
- The simulation of the log still goes back only between runs. Its requests land late on purpose, and no bucket has a deletion that depends on another object.

**What is left.** A deletion that is already on its way when the bucket goes back still lands. A snapshot that is copied back object by object looks like garbage until the owner's own objects go, so the manual says to stop the nodes for that.

**Tests.** `goneback_test.go` in `internal/storage/objectlog`.

**Cost.** One more read of a byte for each segment, beside the look's three, so no latency. Two more round trips for a checkpoint.
If the bucket loses just the newest segment, its owner now stops and agents resend it. Before, the next roll-up hid that.
