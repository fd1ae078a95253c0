# `terrace up` started on a volume that was not mounted (31.18)

**Found by** a model that reviewed the limits. It made a new store, whose writes vanished under the volume once that was mounted.

**Cause.** `terrace up` takes no flag for a first start, and an empty mount point looks like a new folder.

**Fix, in part.** It refuses a `--data` under an empty mount point that `/etc/fstab` names and that is not mounted.

**What is left.** A volume that only a mount unit, a container's runtime or a person mounts leaves no such fact. A note outside `--data` of each folder that has had a store would catch those,
but would refuse anybody who deletes a folder to start afresh, and a container loses it with its root.

**Test.** `TestAFolderOnAVolumeThatIsNotMountedIsRefused`, on tables of its own. No real volume was tried. **Cost.** None.
