# Certificates name a role and an id

**Problem.** An aggregator must know that panes come from the agent it asked. Agents choose the URL that they enrol with,
hundreds may share a machine, and a host name in a certificate says nothing of which one answered.

**Options.** Only the chosen one was built.

| Option | Why not |
|---|---|
| Host names in certificates | Agents on one machine would be interchangeable, and a move would need a new certificate. |
| A shared secret for the cluster | Any one of 40,000 hosts could act as the controller. |
| Signed panes over plain HTTP | A signature for each block in place of a handshake for each connection, and no privacy. |

Because panes are pulled, "an agent cannot send in another's name" became "a caller checks its callee", which TLS does
once for each connection. The role is also a DNS name, so the standard library verifies the chain and nothing sets
`InsecureSkipVerify`. The same name lets etcd's own settings keep agents off the replica port.

Checking in the handshake is not enough. `net/http` keeps connections by address, so one made for agent A is reused when
agent B has enrolled with A's URL. Each response is checked too. Reports needed the same care: the leader sees the replica
that passed one on as its caller, so the replica that is asked does the check.

**Cost.** `go test ./internal/platform/certs -bench Call`, both ends in one process, on 32 cores at a load of about 100:

| Connection | A call |
|---|---|
| Kept | 0.08 ms |
| Resumed | 2.5 ms |
| New | 3.0 ms |

The guess was that resumption would matter. It saves a sixth, since TLS 1.3 still exchanges keys. Keeping connections is
what matters: idle ones last 90 s, which is several rounds.

**The admin's credential.** A bearer token was the first plan. But an engine's public port may be plain HTTP, as
Prometheus's usually is, and a token would cross it in the clear. So the admin has a certificate, and the command looks up
the engine's peer port. The price is that the peer port must be reachable from the admin, and that a browser cannot change plans.

**Two ports.** One port with optional client certificates would have put an agent's write endpoint on the network, and
tied the cluster's authority to the one that senders trust.
