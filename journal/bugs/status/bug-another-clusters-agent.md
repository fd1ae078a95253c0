# A resumed cluster answered with another cluster's data

**Found by** the independent check of the operator's tools, in plain use.

**How it showed.** One `terrace up` was stopped, a second took its `--write-port`, and the first was resumed on another port. Its `sum(orders)` was 1000, the second cluster's, where its store said 7. The answer came from summaries, with error 0.

**Cause.** The first cluster's old member kept its claims and its URL. The only guard against another agent at that URL was the member's name, and every such cluster has an `agent-0`, with a generation 1.

**Fix.** Every call carries the raw store's identity, as part of [the catalog's mark](../../replaced/bug-restored-catalog.md), and a callee of another cluster refuses it. The aggregator then stands in. It is a header, set and checked by wrappers round the transport and the server, so no method can forget it. That also covers `agent/prepare`, by which one cluster could replace the other's plan.

**Tests.** `TestAnotherClustersAgentAtTheSameAddressDoesNotAnswer` in `test/cluster`, and `TestNodesWorkTogetherOnlyOnOneHistory`. The script that showed it gives 7.

**Cost.** Up to 190 bytes of header each way. A callee of an earlier release checks nothing, and must still be believed, or no upgrade could be made node by node.
