# A kill in a checkpoint dropped all saved panes (5.11)

A model reading the journal found it.

**Cause.** An engine replaced its manifest, and then its checkpoint. A kill in between left a manifest that no checkpoint described.

**Fix.** The checkpoint is written first, and holds the one before it too. A start takes whichever has the manifest's stamp.
If the checkpoint cannot be written, the manifest stays. Putting the checkpoint inside the manifest would have done as well,
but needs a new format, and loses the positions when the manifest is damaged.

**Test.** `TestAKillInACheckpointKeepsThePanes`.

**Cost.** The checkpoint's file is twice as large.
