# An upgrade and an import skipped what they could not look at (31.19, 31.20)

**Found by** a model that tested 0.5.0, and failed each kind of system call on each path in turn.

**How it showed.** With one `EIO` for a block's folder, an upgrade from 0.3.0 said that it was done, with 613 of 721 samples. The manual then has the operator delete the old files.
With no fault at all, an import of a Prometheus whose `wal` was a symbolic link that led nowhere exited 0, with about 270 of 590 samples.

**Cause.** Five helpers in three packages took any error of `stat` for "not there".

**Fix.** They are now one, in `storage/lookup`. It keeps the first error that is not a plain absence, and the search ends with that error. A link that leads nowhere is such an error.
Returning an error from each of about 30 conditions would have hidden what they decide.

`terrace up` looks for earlier releases' folders at each start. It still passes over a stray link, and a folder that it may not enter, so that those do not keep a cluster down.

The first form of this fix refused a Prometheus whose volume had `lost+found`, unless the import ran as root. A model that tested it found that.

**Cost.** An import or an upgrade now refuses a folder with any dangling link, and names it.

**Tests.** `TestWhatCannotBeLookedAtStopsTheImport` and `TestAFolderThatCannotBeLookedAtIsNotPassedOver`.
