# Abort and rollback dropped an active install, or another owner's (5.4)

A model testing the tiers found it, with abort-drops-an-active-install.py and abort-of-a-named-generation-hits-another.py.

**Cause.** Where an abort returns to was fixed when an install was made, so one that became active later was skipped.
A named generation was checked only for being staged.

**Fix.** An install lists those that it overtook, and the catalog notes when one becomes active. An abort that would leave
the named generation staged is refused. Working it out from generations alone fails once those are dropped.

**Tests.** `TestUndoingReturnsToAnInstallThatBecameActiveAfterTheNextWasMade`, `TestAnAbortThatNamesAnotherOwnersGenerationChangesNothing`.

**Cost.** The catalog has two more optional fields, and keeps the overtaken installs. Format 5 allows added fields,
and a record without them reads as before, so the version stays.
