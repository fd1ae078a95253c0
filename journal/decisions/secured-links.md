# One shared connection, and what it hides

With certificates all calls to a peer share one HTTP/2 connection. That saves handshakes, and caused three faults that plain HTTP does not have.

## A connection that a firewall forgot

In HTTP/1.1 a call that times out closes its connection. In HTTP/2 each retry went down the same dead one, until the library's ping after a minute: 74 s without writes.

| Option | Writes resume after | |
|---|---|---|
| HTTP/1.1 | 3 s, measured without TLS | Chosen for other stores, whose client library has no setting for pings. Each dead idle connection costs one more timeout. |
| A ping after 5 s of silence, with 5 s to answer | 9 s | Chosen for the embedded store. It bounds the wait for all calls at once, and a cancelled stand-in costs no handshake. |

Each figure is one run, through a relay on loopback that drops what comes on its old connections.

## A ping behind history

On a slow link a ping's reply waits behind the panes already sent, so the engine took a busy aggregator for dead and threw its bytes away.
A second connection for pings would need a handshake on that same full link. Counting the bytes of replies would miss those of cancelled calls, which still
fill the socket. So any bytes on the ping's connection count as its answer. In a rollout of 13 MiB at 3 Mbit/s, one run took 38 s with certificates and 38 s without, and no aggregator was given up on.

## A certificate that is checked only once

A connection outlives the certificates that opened it, and a resumed session shows them again. Reading the files anew is therefore not enough: a stolen key would stay
connected after its authority was removed, and status would keep naming a certificate that had been renewed. So a change of the files starts a new pool of connections and new sessions
on both ends. That also lets status learn of certificates from the handshakes that happen anyway, in place of a new field in each role's replies.

etcd reads its authorities only as it starts, so a replica joins again when they change. It also takes `HTTPS_PROXY` from the environment with no way to say no, so the replicas' addresses are added to `NO_PROXY`.
