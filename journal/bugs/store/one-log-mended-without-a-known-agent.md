# One log was mended while another still waited for an agent (16.2)

**Found by** a model testing the fixes of restores. An agent was down, and `clear-gap` named it. Queries for the hosts that it had gained since the backup got no series, and a fresh `as_of`.

**Cause.** Each log waited only for the agents in its own table of sources. Those hosts were in logs to which the agent had not written before the backup.

**Fix.** While a raw node has an open gap, it asks all logs every 2 s whom they wait for. A gap stays unmended while another log's gap of the same cause waits for an agent.
That covers restores, snapshots and replaced stores. Damage is of one log, and waits for no other.

**Not built.** A restore could put every agent on every roster. Each agent would then have to call every log, and a snapshot would not be covered.

**Test.** `TestEveryLogAwaitsAnAgentThatAnyLogKnows`.

**Cost.** One dead agent now keeps all logs unmended until an admin gives it up. No such gap is mended before every log has answered once.
