# Finding a log's owner

A caller must get past a paused owner within seconds, and must not make a slow one slower. From outside the two look alike.

| Option | Result |
|---|---|
| A time-out on each call, and then another node | Not built. One that is short enough for a pause also repeats every write of a store that is only slow. |
| After 1 s, ask another node who the owner is, each second. Add a further node every 500 ms. | Passed the tests of a dead owner. But a caller kept to the first node that answered, and if that had no room, the log stayed down beside a node that had. |
| The same, from a random node each time | Mended that, and collapsed at 40,000 senders. |
| Ask the owner first, and then one fixed node, every 4 s at first. Add a node after 4 s. A node with no room sends the caller on. | Chosen. |

## The collapse

The wrong guess was that a question is cheap. The first one to each node costs a TLS handshake, and every sender asks just when the nodes are slow.
On an overloaded machine with 8 nodes, after three minutes, there were 216,000 established sockets. One node had answered 58,000 questions and 9,300 writes, and had lost 10,000 handshakes.
A third of its hosts had written at all.

On a fake clock, one caller with 20 slow writes dialled all 8 nodes and asked 97 questions. It now dials at most 2, and asks at most 41.
With 40,000 senders on a saturated machine, the nodes now answer 2,900 to 3,000 writes a second, where an unhindered fleet sends 3,300.

Asking less often first took a takeover to 15.4 s, since a caller with a deadline of 5 s began its schedule anew with each call. So the client keeps the schedule for the log, and not for the call.

## Who watches

Raw nodes have no list of members, and send no heartbeats to each other. One that is asked for a log watches the owner's beats in the bucket, and counts silence only while its own writes work.
Without that condition, a bucket that stalled writes for 27 s deposed healthy owners. Tests found two more faults:

- A new owner began to beat only after it had read the manifest, so a slow read had it deposed in turn.
- A node that could not write lost its logs, and then asked for its share again. It now writes a probe first.
