# Takeovers that took minutes

The history checker muted a log's owner on a bucket, and saw no takeover in 207 s. Five of its 22 other takeovers took 81 to 165 s. No answer was wrong,
but instant queries and rules are refused after about 45 s. The known issues blamed overload. These four causes need none.

| Cause | Fix | Outage on a fake clock, before | The test's limit now |
|---|---|---|---|
| A caller said that it heard the owner until it had learnt otherwise. So each idle caller's first call made a mute owner beat, and the 10 s of silence began again. | It says so only within 10 s of an answer. | 67 s with 12 idle callers | 20 s |
| An owner's calls to itself made it beat. With a quota set it makes one every 5 s, so an owner that was cut off from all but the bucket was never deposed. | A raw node's ordinary calls never say so. | It did not end. | 20 s |
| A node that took its own logs back after a restart counted as a takeover, and doubled the next wait. | It does not count. | 21 s after one restart | 15 s |
| The wait doubled up to 160 s. | Up to 40 s | 81 s for the fourth takeover | 43 s |

A healthy owner needs no caller to keep its place: each watcher calls it each second, and if it answers, a second call makes it beat.
Callers matter only if the watcher cannot reach it. The price is that such an owner is now deposed if none of its callers calls it twice within 10 s.

The doubling was kept, since it slows a log that kills its owners. Two clones with one id and address now depose each other every 10 s, with no doubling.

Which of the causes made up the 207 s is not known. A replay on overloaded nodes still adds 11 to 42 s ([measured earlier](../../measurements/log-store-against-its-targets.md)), so the known issue stays.

**The wait now doubles only once (1.18).** After two recent takeovers it alone took 40 s, so any slow replay had queries refused. `TestATakeoverOfALogThatIsSlowToReplayEndsWithin45Seconds` was marked to fail, and passes.
The price is that a log which kills its owners goes through them twice as fast.
