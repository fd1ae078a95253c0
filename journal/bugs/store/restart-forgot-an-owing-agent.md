# A raw node's restart forgot an agent that owed samples (16.1)

**Found by** a model testing the fixes of restores. An agent that the backup did not know stated its debt, and died. The raw node restarted.
Two minutes later `clear-gap` ended the warning, and an answer had 12,000 of 48,000 samples.

**Cause.** A gap's roster was in the owner's memory. A new owner made it again from the table of sources, which lacked that agent.

**Fix.** Manifests keep the roster. An owner saves a new debt before it answers the agent. Other changes are saved soon after, since losing one only makes the next owner wait again.

`terrace restore --replace` also reads who wrote to the store that it replaces, and whom its gaps awaited. So an agent that joined after the backup is awaited even if it never calls.

| Option | Verdict |
|---|---|
| A record for each debt | Not built. It needs a new version of segments, and fails on a full disk, where a manifest does not. |
| List the agents in each checkpoint, for a restore to read | Not built. It misses the last minute, and stores of 0.4.0. The restore reads the roll-ups and segments instead. |

**Tests.** `TestADebtOutlivesTheLogsOwner`, `TestANewOwnerDoesNotAwaitAnAgentThatHasSettled` and `TestARestoreAwaitsTheAgentsOfTheStoreThatItReplaces`.

**Cost.** An agent's first call after a loss waits for a manifest. A restore reads each replaced log's tail, as a takeover would, while the store is withdrawn. Neither was measured.

**What is left.** If the replaced store is gone, nothing names an agent that first wrote after the backup and stays down. Answers then only warn.
