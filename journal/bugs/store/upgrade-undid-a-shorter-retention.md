# The upgrade from 0.4.0 undid a shorter retention (10.8)

**Found by** a model testing the operator's tools: `terrace up --retention 90d`, then `terrace store retention 10d`, and the next release kept 90 days.

**Cause.** A log of 0.4.0 has no note of the flag that has counted, so a remembered flag passed for a new one.

**Review.** This was [argued to be impossible](settings-after-their-first-fix.md#what-cannot-be-told-apart-108): an old flag and a flag that is raised for this start look alike.
A second model found that they do so only to the raw node. Under `terrace up`, 0.4.0 saved its last flag in `cluster.json`, so the two histories differ there.

**Fix.** If an earlier release saved the same `--retention`, `terrace up` tells the raw node, which only notes the flag. A restored log still takes it, since its backup may be older than the flag.

**Test.** `TestAFlagThatTheLastReleaseAppliedDoesNotCountAgain`.

**Left.** The argument holds for `terrace raw` and `terrace start`, which saved nothing. Their flag counts once more, as at any restart of 0.4.0, and that deletes nothing.
If 0.4.0 saved a raised flag and then never started its raw node, the flag passes for one that has counted. The node warns that the log keeps its own retention.
