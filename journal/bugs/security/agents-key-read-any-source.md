# Any agent's key read any source (6.9)

**Replaced in part.** [A certificate now lists its agent's sources](../../decisions/certificates-list-sources.md). These rules only narrow that.

It was a known issue. An agent could read the sources that it had written, and could write any. So one sample for each host opened the whole fleet.

**Cause.** The right to read rested on an act that the caller could choose. The contract lets any series go to any agent, so the write must stay allowed.

**Undone for the last three days.** This fix assumed that an agent never needs to read. That is false: [an emptied agent must fetch its own samples](emptied-agent-could-not-fetch-its-own.md).
So a key that writes a source reads its last three days, and what follows holds only for older samples.

**Fix.** An agent that is asked for panes can decline, and a stand-in gives the same ones. So the store gives a source's samples only to

- its first writer, whom the log already records, or
- another of its writers, for the times after all that the first writer and every other agent can have written. That is their last write, plus the 10 minutes that a sample may be ahead.

The second case lets a host's new agent fetch what rules record about the host. A read leaves out the other sources and names them, so the agent declines just those.
An agent's chunks are trimmed to its span, since a block's chunk may begin earlier.

| Other rule | Why not |
|---|---|
| Only a sole writer reads | A thief's one sample, or an HA pair's second agent, would send a host to stand-ins. |
| The agent that is asked for panes reads | A thief becomes that agent during any reboot of two minutes. |
| An agent reads the series that it has written | The log keeps no writer for each series, and names are easy to guess. |

**Cost,** only with certificates, and not measured. Stand-ins build the history from before an import, an upgrade that imports, or a move. They serve a source for as long as two agents write it of which neither was first,
or rules keep writing one that they began.

**Left.** Any key still writes any source, as the contract says; `TestAnAgentsKeyWritesNoOtherHost` shows that. It then sees that source's headers, and a 400 tells it that a guessed value was wrong.
A key reads a host whose name it wrote before the host did, or that has moved away from it. It reads what rules record about a host whose agents have all stopped.

**Tests.** `TestAWriteOpensOnlyThreeDaysOfWhatOthersHaveWritten`, `TestOnlyTheFirstAgentOfASharedSourceFetchesItsOldSamples`, and `TestAnAgentsKeyReadsNoOtherHost` on real processes.
Seven tests demanded that a later writer fetch an earlier one's samples. They were changed to run without certificates, which hid 20.9, and have been changed back.
