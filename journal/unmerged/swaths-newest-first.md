# Keep the engines' links busy during a rollout (written, not measured)

[The patch](swaths-newest-first.patch) has two changes to [swaths](../decisions/history-in-swaths.md). It came too late for the long suites, and its gain has not been measured.
The test of the second passes. That of the first has not been run.

1. **Shards take waiting swaths newest first.** In `scaled`, the fullest engines received nothing for the first 22 s of the first pass, and the first 30 s of the second.
   The likely cause: a shard evaluates three swaths at once, in order of arrival, and that order differs on each shard. A swath needs all shards, so the first dozen or more end together.
2. **An engine corrects its link's schedule by the size that a reply really had.** A sender states the size by the mean packing of all its replies.

The links alone need 128 s for the 170 MB of `scaled`, which took 175 and 179 s. So these can gain 50 s at most, and the target of 120 s also needs fewer bytes into one engine.
