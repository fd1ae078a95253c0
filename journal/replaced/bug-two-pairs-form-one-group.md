**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# Two HA pairs form one group, and a takeover can take over two minutes

**Found by** reading, and shown by the independent check of clients and connectors. The takeover is fixed, and **the group is not**.

**How it shows.** Two pairs differ in a label such as `region`, but not in `cluster`, `prometheus` or `job`, and write to two agents. Each has a recorded series with no `instance`.
The second gets 503 for every request that holds one, with a message that names the labels and the other agent. Nothing is acknowledged and lost.

**Cause.** A request does not say which labels are the sender's own, so series with no source form one group for each value of the group labels.

**Tried on paper.**

- A group for each label set of such series, less name, `le` and `quantile`. Every new alert or recorded series would then need the controller, and stop all of a pair's writes while it is down. A pair with many would pass the 200,000 groups of a lease.
- Those small groups only where the large one is taken. A replica at the wrong agent would then get them, while its partner writes under the large one, and both would be stored.
- A group for the labels that all series of a request share. A request of one target or one rule shares more than the sender's own, so two replicas would get different groups, and both be stored at two agents.
- Passing the refused series on to the agent that has the group. A replica at the wrong agent must get a 503 that names the right one, and it cannot be told from another pair.

The first was also built. It passes the package's tests, this bug's included, and was left out for the reasons above. It also renames those groups, so during an upgrade behind a balancer an old and a new agent would each hold one, and store both replicas.

At one agent the two pairs share a leader. The independent check of clients and connectors saw the other pair keep two values of a rule's label, and one dead replica put its pair 65 s behind.

Finer groups do not help two pairs that both scrape `localhost:9090`. The remedy is to add the label to `--replica-group-labels`. `TestTwoPairsThatDifferInAnyLabelMayUseTwoAgents` is marked as expected to fail.

**The takeover.** A new leader of the controllers started the two minutes again at the first request that it refused, because it times them by its own monotonic clock. Now every replica notes when it applies a renewal,
so a follower that comes to lead goes on counting. `TestAReplicaTimesALeaseThatItDidNotGrant` in `internal/role/controller` shows it. A replica that has just started still counts from then:
going by the time of the last renewal would let a step of the wall clock give one group to two agents.
