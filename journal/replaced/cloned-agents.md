**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# A member's name belongs to a place, not to a disk

**Problem.** A machine was cloned with its agent's folder. Both processes wrote markers under one name, and the aggregator asked one of them for both
their sources: a sum of 4,321 read 301, with an error of 0.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Let the controller decide which copy keeps the name | An agent writes claimed sources without the controller, so the loser would not hear of it. |
| Notice the twin's markers | That comes after the first acknowledgement, and two markers at one position are one sample. |
| `/etc/machine-id`, the host name or the folder's inode | A cloned image has them all. |
| The boot id | Every reboot would be a new member. |
| The advertised URL and the network cards' addresses | Chosen. A clone that can be on the network beside its original differs in one of them. |

The cards matter when the URL has a host name that was cloned too. Virtual interfaces are left out, because a container's address changes at each start. One card in common is enough,
because clouds attach cards to running machines.

**Cost.** A move looks like a clone. Its sources have two writers until the old member's claims expire after 51 hours, though the new one soon [deputises](retired-hosts.md). Cutting that to two
hours looked safe, since an agent doubts its claims after one. It is not: a machine that was suspended for longer, and wakes with its clock unchanged, would write under a claim that
is gone. After 51 hours the raw store refuses such samples.

The first version emptied a renamed disk. But a power cut can both lose the raw store's last writes and bring hosts back at other addresses, and then that disk has the only
copy. It now keeps its samples and its log, and vouches for none of them.

A clone also has its original's id and scrapes the same `localhost` targets, so its scrapes carry its member name.
