# Backing up and restoring logs in a bucket

## The problem

Objects never change, which invites a plain copy. A model broke both orders: copy blocks first, and a checkpoint names one that the copy lacks; copy manifests first, and a trim takes their segments.
Putting a copy back in place is worse, since it frees the name that fences a running owner. A prototype acknowledged 50 writes after such a restore, and the next owner had none.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| Fencing owners at a restore | Owners also check their own manifest. In the model, a late deletion then took a restored object. | A new prefix, named by one object that every look reads. |
| Holding back deletions | The owner writes a pin into its manifest. That needs a running owner and its certificates. | The backup writes an empty object, and renews it. An owner times it from first sight, so no clocks are compared. |
| A pin that fails | Refuse, so that a full disk cannot be backed up. | Go on. Everything is verified, so a pin only keeps the backup from failing. |
| A damaged block | Fail, as the first version did. One flipped bit then prevents every backup until the block leaves retention. | Copy it as found, list it, and exit 1. It must still be named by the newest manifest, or it was merely deleted. |
| A killed restore | A new prefix for each try, as at first. Each try left a dead copy, and nothing said so. | Resume under the same prefix if it has no manifest, since no owner can then have used it. |
| A failed restore's objects | Delete them, as at first. A late deletion could reach the resumed try. | Keep them, and print each unused prefix. |

A restore's own deletion of `store` can land late, after the restore has written it anew. The nodes then stop, and nothing is lost. The error told the operator to copy it back from the first prefix with data,
which could be the store that had been replaced. Prefixes now begin with their time, and the error lists them all.

Opening a folder emptied its `.tmp`, so a backup that was aimed at a home directory by mistake deleted files before it was refused. A folder's own files are now named for Terrace.
