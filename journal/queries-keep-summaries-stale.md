# Queries that left summaries kept them stale (5.1)

A model testing overload found it, with queries-keep-summaries-stale.py. After a pause of the aggregators under 100 queries
a second, 0 of 30 probes were fresh.

**Cause.** Lateness made work. Planned queries filled the raw node, whose estimate counted its own queue, and so sent them on
to all agents. Those became slow, were marked silent, and had their panes evaluated from the same full raw node.

**Fix.** A planned query never goes to all agents, and takes one of 16 calls to raw nodes, whatever the lag. A raw node offers
a query to the agents only for its own cost. A slow agent that answers a ping is not silent. Queries share no lane with
summaries for reads or stand-ins, and keep to half of a raw node's cores while a live read runs.

**Options.** One gate for all of a raw node's query work, and one ordered list of fallbacks, are not built.

**Tests.** `TestASlowAgentThatAnswersPingsIsNotSilent` covers only the marking. The script gave 30 of 30, the first after 18 s,
in one run. That build also had time limits on queries that are not part of this change.

**Cost.** More planned queries may be refused during an outage, and a raw node may run twice as many reads at once. Not measured.
