# A supervisor reads a pipe

**Problem.** `terrace up` polled each node's `/-/ready`, and waited for each in `cmd.Wait` (at `8782cf3`). A machine of
a fleet may run 1,000 nodes, whose public ports may want a password that the supervisor does not have.

**Choice.** A supervised node writes why it is not ready, and then `ready`, to its standard output. The supervisor needs no
credential and no polling. The pipe ends when the process does, so it also replaces the thread that each `Wait` blocks.
1,000 processes take 23 MiB and 76 threads. The old way was not measured at that size.

One systemd unit for each node was the other option, and the package has one for single nodes. It cannot be the only way:
containers and test machines have no systemd.

**What failed.** `terrace up` drew free ports, closed them, and let the nodes bind them. With a dozen clusters starting at
once, two drew the same port and one never started. It now holds the UDP port of each number for as long as it runs.
