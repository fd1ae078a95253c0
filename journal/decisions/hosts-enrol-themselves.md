# Hosts enrol themselves, and a key can be revoked

**Problem.** Each new host needed someone to run `terrace certs` and copy a folder. The chart kept every node's key in one Secret, which held about 900 nodes and which every node could read.
A stolen key could be shut out only by moving 40,000 hosts to a new authority. All options below were argued, not measured.

## Who signs

| Option | Outcome |
|---|---|
| Controllers | Agents never call one, and they may be down for any time. |
| The cluster's authority, online | One broken server would give the admin's role. |
| Raw nodes, with an intermediate | Every existing authority has a path length of 0, so all clusters would have to move. |
| Raw nodes, with a second authority in `ca.pem` | An earlier release would trust it for every role, during an upgrade or after going back. |
| The agent shows its signer, and nodes check that by hand | No file to copy, but it turns off the library's own verification at both ends of every connection. |
| Raw nodes, with a signer in a file of its own | Chosen. Raw nodes have the bucket's keys, so it gives them little more. |

The authority signs the signer, and a node trusts a signer only while it trusts that authority. With a free-standing one, a move to a new authority would have left the old signer trusted.
The rule that it confers no other role is tied to its certificate and not to the file, so appending it to `ca.pem` opens nothing.

## Tokens

A token is a certificate that states its own terms. There is no table, so nothing to replicate or restore, and no new port or way to log in. The cost is that a token cannot be used up.

| For pods | Outcome |
|---|---|
| The service account alone | The peer port would have to take callers with no certificate, and raw nodes would need a setting for each cluster. |
| Checking the token's signature against keys in the join token | Raw nodes need not reach the API server, but its keys rotate, and a deleted pod's token stays good. |
| A TokenReview, with an audience of its own | Each raw node needs a lasting credential of each cluster. |
| A SelfSubjectReview, at the server that the join token names | Chosen. Raw nodes need no setting. They see a token that can list pods for ten minutes. |

## Revocation

The study had a list of ids and tokens. Working through a theft showed what each simpler rule misses:

| Rule | Fails because |
|---|---|
| By serial number | Nobody records the serials of enrolled agents, and the thief renews. |
| By id, for ever | A rebuilt host, or the admin, could never return under its name. |
| By id, for certificates made before the revocation | The thief renews between the command and the copying of the list, or enrols again with the host's token. |
| By id, for what the authority *granted* before the revocation | Chosen. An enrolled certificate inherits its token's time. Both times are by the admin's clock. |

The list is a file, so a restore cannot undo it. It is JSON, since a list of lines that is cut short in a copy would be a shorter list.
A revoked caller gets a 403 and no typed error: the agent must answer 503, or its senders would drop their samples.

Nobody copies files to an enrolled agent, so it asks a raw node every 5 to 10 minutes for `ca.pem` and the revoked servers. For 40,000 agents that is about 90 handshakes a second over all raw nodes.
During a move to a new authority both are trusted, so a renewal is refused across authorities. It would have carried the thief over.

## The table of rights

A list of calls that is kept by hand misses the next one, and so does a search of the source for one way of writing them. `test/system/rights` runs each role, and reads what its mux really serves.
Writing it showed that any certificate of the cluster reached a raw node's query API unless it was an agent's. That was harmless with the old roles, and would have opened every sample to a team or a token. The peer port now lists who may pass.

At first an agent enrolled again only with a newer token. A test that replaced the signer left it shut out for good, with a valid token on its disk. It now also does so whenever a renewal fails.

A trial of the manual found that copying an older folder over a server lifted its revocations, in silence. Each node now keeps all that it has seen.

The shipped alert fired for any certificate with under 30 days left, which is every enrolled one at all times. It now follows the rule of status, through `terrace_certificate_ending`.

**Left.** A call under way when its caller is revoked runs to its end. A thief with a raw node's key can give enrolled agents another authority until they learn of the revocation, and then their folder `certs` must be deleted.

**Tests.** `TestEveryCallAgainstEveryCredential`, package `enrolment`, `TestHostsEnrolRenewAndAreRevoked` on real processes with one-minute certificates, and `TestTheChartsAgentsScrapeTheirNodesPods` on a real API server.
