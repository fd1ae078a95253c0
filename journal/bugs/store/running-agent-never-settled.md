# A gap waited for ever for an agent that was running (17.1)

**Found by** two models, one testing the operator's tools and one checking a record of requests. An agent had lost its disk before a backup.
After a restore every sample was back, but queries were refused until an admin gave the agent up.

**Cause.** The fix that [made gaps wait for agents](gaps-wait-for-agents.md). A log awaits all its recent writers, but an agent called only the logs of the sources that it held.

**Fix.** An agent always checks at least one log. The reply names the logs that wait for it, and it calls those too.
Raw nodes learn that by asking all logs, every 30 s while agents call them.

**Not built.** Every agent could check every log now and then. Each raw node would then have a connection from the whole fleet.

**Test.** `TestARunningAgentSettlesTheGapsOfLogsThatItNoLongerUses`.

**Cost.** Those calls, and one every 15 s from an agent that holds nothing.
