# Logs were handed to a raw node that could not open them (21.13)

**Found by** a model testing the operator's tools. One raw node was away during the upgrade, and came back with 0.4.0.
In 90 s, writes stalled for 55 and 3 of 30 queries were refused.

**Cause.** The old node asked for its share of the logs, and got it. It could not open them, since their formats had changed. Each waited for a takeover, and the node then asked again.

**Fix.** The two calls by which logs are handed over have new names, `raw/weigh2` and `raw/share2`. A node of 0.4.0 can neither ask for a log nor be chosen as a successor.

**Test.** `TestANodeOfTheFourthReleaseIsHandedNoLog`, seen to fail. The script and its control now have no stall and no refusal.

**Cost.** Nodes of the two releases hand each other no logs, in either direction. An upgrade stops the whole cluster, so it needs none of that.

**What is left.** By reading, an old node can still claim a log that is free or whose owner has died, since that takes only the bucket. Another takeover must then follow. That was not tried.

**Tried since (22.9).** That reading was wrong for 0.4.0: a node reads a log's manifest before it claims, and refuses a later version. It would have been right for 0.4.1, once checkpoints changed again.
Manifests now have version 3, so the version of the store's settings need not rise, which would have deposed every owner.
`TestARawNodeThatMissedTheUpgradeClaimsNoLog` runs both releases, and fails for 0.4.1 with manifests of version 2.
