# A folder gets a store only at an explicit first start (1.19)

**Problem.** A raw node whose volume was not mounted made a new store on the mount point. Nodes of the former store refused it. But new agents,
and all nodes whose data lay on the same volume, wrote to it and answered from it. Mounting the volume then hid those writes.

| Option | Why not, or why |
|---|---|
| Listen for nodes of another store before making one | It delays every first start by 45 s, and hears nothing if the whole cluster is on the volume. |
| Look in `/etc/fstab`, or keep a note outside the volume | Neither covers a container that lacks its volume, and the units may write only to their own folder. |
| A marker file that the package makes | A volume that is mounted later hides it, and it shows again just when that is missing. |
| `--new-store`, for folders only | Chosen. Nothing changes for a bucket, an existing store or a restore. |

The node ends without the flag, and does not wait, since a later mount would hide the folder that it has open.
Under systemd the flag is given by `systemctl set-environment`, which lasts until the next boot, and so cannot be left behind in a file.

`terrace up --data DIR` must start a cluster with no further flag, so it always gives this one. An unmounted `DIR` stays in [limit A](../../docs/known-issues.md#five-limits).

**Test.** `TestAnUnmountedVolumeDoesNotPassForANewStore`.
