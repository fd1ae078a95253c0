# The newest grant is the only one, and revocations spread (bugs 36.3, 36.6, 36.11)

**Problem.** A model that tested the guards showed that a confined host's former key wrote every host, and that an enrolled one renewed itself for ever.
A revoked team installed at an engine whose folder had not been copied. The options below were argued, not measured.

## When a wider certificate ends

| Option | Outcome |
|---|---|
| `terrace certs` revokes it | The host is locked out until its folder arrives, and the authority knows nothing of enrolled agents. |
| The new certificate names the one that it ends | Those that 0.5.0 has already narrowed name nothing. |
| Any later grant ends it | A plain renewal would shut out a host whose old folder comes back, for no gain. |
| It is cut down to the sources that both have | Its senders get a 400 and drop their samples, where a refusal gives them a 503. |
| A later grant that lacks one of its sources ends it, at that grant's first use | Chosen |

Raw nodes keep each agent's grants in their own folders, so a restore revives nothing. They ask each other for those every 2 s, and aggregators ask them.
A log would have needed a new kind of record, which 0.5.0 must be able to read, and enrolment works without the bucket.

A rebuilt host may have an older, wider token. It gets the sources that both have, so it still enrols by itself.
A model that tested the fix took a rebooting host's id with a leaked, narrower token. Revoking that token did not bring the host back, and the host enrolled again with fewer sources, so its senders dropped samples.
A grant is now void once its token or signer is revoked, and a running agent is refused where it would be cut down.
A grant that is dated in the future counts only from that time, or a stolen signer could lock an id out for good.

## Revocations

The same call carries the list, both ways. The authority signs it, since otherwise any agent's key could revoke the raw nodes.
The first version remembered a passed list for good, as nodes do their folder's. The thief of an authority could then have revoked every server until 2100, past the move to a new one.
So a passed list counts only while its authority is trusted.

The tester also revoked the signer and copied one folder. The revocation spread and the new signer did not, so other servers refused every agent that enrolled again. The list now carries that signer.
A server asks before it serves, for up to 3 s, since an engine that had been down took a revoked team's install in its first seconds.
Status compares only signed lists, since a former authority's revocations reach no new node.

An agent whose renewal is refused now tries any token. While raw nodes merely do not answer, it still ignores an older one.

## Costs

- Each server makes a small call to each raw node every 1 to 2 s, and each agent one call in 5 to 10 minutes.
- Raw nodes and aggregators keep one entry for each confined agent's id, for good. A raw node rewrites its file whole when one is added.
- Two agents that share an id and differ in sources cannot both run. Status names the one that is shut out.
- A revoked server is shut out everywhere as soon as one other has the list, so its own new folder must be copied first.

**Left.** A raw node that was down serves for a few seconds before it has found the others, and heard from them.
A grant that only a raw node with no log has seen reaches the others at the agent's next call to an owner. Raw nodes of 0.5.0 accept a former key.
Status does not name a controller that does not lead, or an agent, that lacks a revocation.

**Tests.** Package `trust`, `TestAFormerWiderCertificateNeitherRenewsNorEnrolsAgain`, `TestAnAgentThatIsShutOutTriesAnOlderToken`, and
`TestAFormerKeyAndARevokedOneEndOnMachinesThatWereGivenNothing` on real processes.
