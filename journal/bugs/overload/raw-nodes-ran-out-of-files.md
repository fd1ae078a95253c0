# After an outage of the bucket, raw nodes had no files left (30.6)

**Found by** the run on the whole fleet. A model testing the limits then showed it with 400 agents and 16 raw nodes of 270 files each: 4 minutes after the bucket's return, the store was still down.

**Cause.** Without the bucket every raw node answers `NotReady`, and a client then asked the next. So each agent held a connection to each raw node. An agent also probed ever more logs while they failed.
A raw node kept no files for itself, so it could not dial the bucket, and went on answering `NotReady`.

**Fix.**

- A client asks a log's last owner and two guides. It replaces a guide at once if that is down or refers it on, and otherwise after a pause that doubles to 16 s. It closes the connection to a former guide.
- A caller's own deadline no longer forgets a route. An agent probes one log at a time.
- A raw node divides its files among nodes, users and the bucket, and sheds idle connections first.
- A bucket that refuses gets five requests a second: see [the outage that outlasted itself](outage-of-the-bucket-outlasted-itself.md).

**Tests.** `TestAStoreWithoutItsBucketIsNotSwampedWithConnections`, in which the old client dialled 8 nodes of 8, and `TestAFullPortShedsAnIdleConnectionAndNeverABusyOne`.

| Build | MinIO healthy after its restart | A minute later |
|---|---|---|
| Guides and a reserve alone, as a study advised | Not in 60 s | |
| And one probe at a time | About 57 s | Fresh. 10 raw nodes had logged "too many open files". |
| And a bound and a brake on the bucket's connections | About 3 s | The pane was 6 s old, 248 writes of about 200 due, and no node was short of files. |

During the outage the raw nodes took 0.7 to 1.0 cores, against 1.9 with the second build.

**Cost.** If some raw nodes have lost the bucket and others have not, a client whose owner and both guides are among the first needs a few seconds for each further node that it tries.
A raw node takes connections from other nodes only up to five eighths of its limit of files.

**Wrong guess.** The study took the clients' searches for the only cause. The probes of logs and the raw nodes' own flood of the bucket each kept the store down too.
