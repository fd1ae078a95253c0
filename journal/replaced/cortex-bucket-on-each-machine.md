**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# With the shipped Cortex file on separate machines, old samples were missing

**Found by** reading, and reproduced by the independent check on Cortex.

**How it showed.** With a `DATA` for each replica, a sample 4 days old was in 2 of 30 answers. The others were empty, and successful.

**Cause.** The file's bucket is a folder in `DATA`. On separate machines each replica uploads to its own, and only the one beside the compactor has an index.
Ingesters keep 60 hours, so nothing shows for the first days. A comment said to use an object store, and nothing checked.

**Fix.** `terrace cortex` does not start a replica whose bucket is that folder until it sees the folders of most replicas in `DATA`. It says why every 10 s. That also
lets a shared network disk through, and needs no new file, so a running ring can change over one replica at a time.

Considered: Terrace's nodes cannot tell from Cortex's API whether a folder is shared, since separate machines have the same path. Keeping 35 days on the ingesters would
hide the fault until a disk is replaced. Refusing by address would refuse shared disks, and miss three disks in one machine.

**Test.** `TestABucketForEachMachineIsRefused`. The first script can no longer set up its ring: through the launcher no replica starts.

**Cost.** At a ring's first start, the first replica waits for the second. The shipped file [does not load](cortex-moves-samples-after-a-power-cut.md) without the launcher.
