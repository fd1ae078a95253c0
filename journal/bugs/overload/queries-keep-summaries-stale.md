# Queries that left summaries kept them stale (5.1)

A model testing overload found it, with queries-keep-summaries-stale.py. After a pause of the aggregators under 100 queries
a second, 0 of 30 probes were fresh.

**Cause.** Lateness made work. Planned queries filled the raw node, whose estimate counted its own queue, and so sent them on
to all agents. Those became slow, were marked silent, and had their panes evaluated from the same full raw node.

**Fix.** A planned query never goes to all agents, and takes one of 16 calls to raw nodes, whatever the lag. A raw node offers
a query to the agents only for its own cost. A slow agent that answers a ping is not silent. Queries share no lane with
summaries for reads or stand-ins, and keep to half of a raw node's cores while a live read runs.

**Options.** One gate for all of a raw node's query work, and one ordered list of fallbacks, are not built.

**Tests.** `TestAPlannedQueryThatLeavesItsSummariesSparesTheAgents`, `TestASlowAgentThatAnswersPingsIsNotSilent` and
`TestQueriesKeepToHalfOfTheCoresWhileARoundReads` each cover one link. No Go test plays the whole collapse, and it has not been
tried with 40,000 agents. These runs of the script also had [the time limits on queries](overloaded-queries-get-no-reply.md):

| Load, one run each | Fresh probes | The first after |
|---|---|---|
| 100 queries a second | 30 of 30 | 13 s |
| 1,000 queries a second | 31 of 31 | 12 s |
| 750 rules | 30 of 30 | 21 s |

**Cost.** More planned queries may be refused during an outage, and a raw node may run twice as many reads at once. Not measured.

**The second script.** dashboards-keep-cluster-collapsed.py showed the bug only now and then. It was run on five cores, once at 100 and once at 300 queries a second.
It passed with the fix, but on 0.4.0 too, so it proves nothing and has been deleted. At 100 a second, 0.4.0 refused 1,982 queries after the fault had ended, and ran 1,179 stand-ins.
With the fix those were 336 and 102.
