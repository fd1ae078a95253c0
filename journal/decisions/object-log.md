# Fencing a log in a bucket

## The problem

Cortex acknowledges before it syncs, so its replacement puts each write in a bucket first. A bucket has no leases, and a paused owner can wake at any time.
No former owner may acknowledge a write or answer a read that its successor contradicts.

## Options

A prototype had owners take a log from each other and trim it, while clients sometimes asked a former owner.

| Fence | Lost writes on a folder, MinIO and Ceph | Stale reads | Why |
|---|---|---|---|
| A conditional PUT on the next sequence number | 70 of 6,923 | 269 of 6,880 | Trimming frees the number, so a former owner's PUT wins. No PUT fences a read. |
| A lease by the clock | Not built | | Pauses and wrong clocks are in the fault model. |
| **An epoch: write, then see that the next epoch is unclaimed** | 0 of 8,583 | 0 of 8,574 | It costs two GETs for each segment, which all waiting writes and reads share. |

The first was the first guess. A relay that held a timed-out PUT showed why it fails: the PUT lands after a GET has said "absent", and after a trim.

Retrying a segment under one key left 2 of 16 logs stuck for over 85 s after a MinIO process was killed. With a new key for each try the stall was 0.8 s.

## Claims apart from manifests

In the prototype one numbered manifest was both the fence and the checkpoint, and its name could never be freed. With a checkpoint each minute that is 526,000 objects a year for each log.
Now only a claim of about 100 bytes stays, one for each change of owner. The price is that writing a manifest proves nothing, so it must pass the fence as a segment does,
and one whose write failed must be superseded before anything is deleted.

The earlier design was checked in a model of 38 million states. That says nothing of this one, so test/fence models it anew:

| Owners | Writes | Checkpoints | Timeouts | Lost segments | States, all sound |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | 1 | 2.2 million |
| 3 | 3 | 1 | 1 | 1 | 13.9 million |
| 2 | 3 | 2 | 2 | 1 | 14.1 million |

Breaking any of ten rules gives a fault in an instance of under 50,000 sound states. The model has no positions, backups or liveness, and its listings are snapshots.

## What the rules overlooked

| Guess | What is so | Now |
|---|---|---|
| A hole in a listing is a lost segment. | A listing is no snapshot, and the former owner may still be writing. | List twice, up to the end of the first. |
| A claim that is never deleted is always there. | If the bucket loses one, a paused predecessor acknowledges for ever, into a log that nobody reads. | After 5 s without a look, an owner also lists the manifests. Doing so in every look would put a listing on the path of each write. |
| An owner need only beat from the start of its replay. | Others time its silence from the claim. With 4 s for each request on manifests, it was deposed before it had listed the log. | It beats from the claim on. |
| A gap need reach back only the 50 hours that agents send. | Direct writes reach 106 hours. | It covers those. |

The loss of a crashed owner's newest segments still shows only when a writer presents a position. Putting the head in each beat would reveal all but the last second on a bucket,
and nothing on a folder, which has no beats. It was not built, since positions cover both.

## The simulation

Three nodes run the real code under simulated time. Bugs are planted by a build overlay, so the source has no hooks.
Of the first 22, 300 seeds caught 20. One miss was a sweep that deletes a folder while it is being filled: the simulated owners named their folders at once. With a wait there, it is caught.
The other was a claim that overwrites another, probably because the two owners' first manifests then collide and stop one. A scripted test catches it.

The first 400 seeds passed, and one of the next 1,200 found a bug. A backup had read the manifest of a takeover that then failed, and the next owner kept a segment which that manifest left out.
The restore dated its gap from that takeover, so it began 2 s too late. It is now dated from the backup's last segment.
