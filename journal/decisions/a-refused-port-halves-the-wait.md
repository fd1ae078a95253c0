# A refused port halves the wait for a takeover

## Problem

A killed raw node stalled its hosts for 11 s: 10 of silence, and the takeover. Silence alone cannot tell a dead owner from a slow one, so that wait must be long.
But a port that refuses connections is a fact that the watcher already had, and threw away.

## Options

| Option | Verdict |
|---|---|
| Take the log at the first refusal | Argued. A firewall that rejects only the watcher would depose a healthy owner. A node that restarts within seconds would lose logs that it takes back at once today. |
| Halve every wait | Argued. A paused or overloaded owner would lose its log sooner, and each takeover is a replay. |
| **Halve the wait while the watcher's last call was refused. The owner's beats in the bucket still end the watch.** | **Chosen.** A recent takeover still doubles it. |

The fence lists the manifests if its last look was longer ago than any takeover takes. That time went from 5 s to 4.

## The gain

| | Before | After |
|---|---|---|
| Until a killed owner's log answers, on a fake clock | 10 to 13 s, by its test | 6.3 and 6.4 s |
| The same after a recent takeover | 20 to 23 s | 11.0 to 11.1 s |
| The longest write after a kill, with 200 hosts on MinIO and TLS. One run, on two busy cores. | Not run at this size. It was [16 s with 5,000 hosts](../measurements/figures-of-the-parts.md#with-a-bucket). | 8.0 s |

    go test ./test/faults/store -run '^$' -benchtime 1x -bench Fleet/bucket -hosts 200 -nodes 3 -for 20s

So the wait is halved, and the stall is not quite. The watch begins only when a caller asks, and the replay and the callers' pauses come after it.
**A lost machine, or a node behind a proxy, gains nothing,** since neither refuses. The tests of a kill now have both cases, and the second keeps the old limits.
