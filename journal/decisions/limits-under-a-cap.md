# Limits are tried under a memory cap

**Problem.** Every limit had a unit test that saw the right status. None showed what a node allocates on the way to it.

`test/cluster/limits_linux_test.go` gives each node of a real cluster 1 GiB with `RLIMIT_DATA`, and sends input past each
limit. Its first run killed two nodes.

| Input | What happened | Fix |
|---|---|---|
| `count_over_time(vector(1)[100y:1ms])` | The engine died in 53 ms. The guess was that the 50-million-point limit covered it, but Prometheus allocates for all steps before it counts one. | At most a million steps for a subquery. The planner applies the rule too, so such an input never reaches agents. |
| 64 write bodies of 31 MiB at once | The agent died. | See below. |

The limit on writes in progress applied only after a body had been read. The first fix, at `a4f4bcd`, counted bytes as they
arrived, up to 128 MiB. That is the build that died: buffers grew by doubling, and each refused body left its garbage.
Reserving the declared length up front would let four idle connections shut out every sender. Now the first MiB counts as
it arrives, and the rest is reserved and allocated once, from a budget of its own. The agent peaks at 251 MiB.

Writing the test found a third: 30 MB of `{},` in a plan request stands for ten million queries. Lists are now counted
before they are decoded, and that request is refused in 1.6 s.
