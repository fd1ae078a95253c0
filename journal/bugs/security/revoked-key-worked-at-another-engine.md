# A revoked key worked at a node that was not handed the list (bug 36.6)

A model that tested the guards found it. A revoked team installed queries at the one engine whose folder had not been copied again, and status said nothing.

**Cause.** A node read revocations only from its own folder.

**Fix.** The authority signs the list, and nodes pass it on through the raw nodes. Status names a server that lacks the newest. [The decision](../../decisions/the-newest-grant-is-the-only-one.md) has the costs.

**Tests.** `TestARevocationInOneFolderReachesEveryNode` and `TestOnlyATrustedAuthorityRevokes`.
