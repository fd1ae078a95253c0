# With certificates, an emptied agent could not fetch its own samples (20.9)

**What this left has been closed:** [certificates list sources](../../decisions/certificates-list-sources.md), and [an emptied agent refills a shared host](../../decisions/only-a-word-ends-a-doubt.md).

**Found by** a model testing [the fix of 6.9](agents-key-read-any-source.md), which caused it. An agent got a new disk, and the store was later restored.
The agent's acknowledged samples of a shared, moved or imported host were lost.

**Cause.** The store gave a source only to its first writer, or to another for the times after all others had stopped.
But [an emptied agent fetches its samples again](../store/emptied-agent-refills.md), so that it can resend them.

**Fix.** Every writer of a source may read its last 72 hours. Agents refill 50, and the rest is slack for a read that begins earlier and for wrong clocks.
Older samples stay under the rule of 6.9.

| Other rule, not built | Why not |
|---|---|
| An agent reads only the samples that it wrote | This is the right rule. But neither the tail nor blocks keep a writer for each sample, so it needs new formats. |
| It reads from the time of its first write | A sender's backlog has earlier samples, and they would be lost. |
| It reads the times of the samples that it wrote | A thief chooses those times. |
| Undo all of 6.9 | A thief would read the whole retention. |

**Cost.** This reopens a part of 6.9. A stolen key that writes one sample of a host reads that host's last three days. Losing acknowledged samples is worse.

**Tests.** `TestAnEmptiedAgentRefillsAHostThatItDidNotWriteFirst` lost over 11,000 samples in each of its three cases before the fix.
`TestRandomCrashesAndDamage`, five other tests of the agent and the simulation's dormant writers run with certificates again, with the checks that they had before 6.9's fix.

**A second cause,** found by reading, needed no certificates. The agent finds its samples by their headers, and a merged header names only its last writer.
So another agent, or a rule, could hide all of them. The log now marks the merged headers from the agent's first record on.
A restarted owner no longer knows that record and marks them all, which costs an agent that is new at that moment a fetch of two days.
Naming no writer in such a header was tried and dropped, since aggregators take their hints from it. `TestAnEmptiedAgentFindsItsSamplesInMergedHeaders` got back 0 of 60 samples before.

**A third cause** was found by a model testing this fix. A read of a source that any other agent has written may bring only about as many series as the agent has lately written samples.
So a moved host with 1,000 ended series was not refilled. That limit no longer holds for a refill of what the agent wrote after any other agent's last record: `TestAnEmptiedAgentRefillsTheEndedSeriesOfAMovedHost`.
It holds again if the agent restarts during the refill. A first version demanded that the others had stopped before the agent began, and failed the tester's scene.

**Left.** With or without certificates, an agent fetches nothing of a source that other agents still write, if its series are mostly theirs or have mostly ended. Otherwise each agent behind a load balancer would copy the whole fleet.
So an emptied one cannot resend its share of such a source, and does not say so. `TestAnEmptiedAgentRefillsItsSmallShareOfAHost` shows that.

**A cost,** found by a model testing the refill of ended series. An emptied agent that wrote a shared host last now copies the other agent's series of those times too: 80,600 samples, for 200 before.
