# An agent could not resend on a full disk, nor a source that its certificate had lost (31.17)

Both were listed by a model that reviewed the journal and the manual. The first is fixed, and the second is open.

## A full disk

**How it showed.** An agent with 128 MiB took 2.6 million samples and was killed. Another process kept its disk full, and the store was restored. The agent never opened, and resent nothing.

**Cause.** A start on a full disk [keeps the log's samples in memory](agent-did-not-open-on-a-full-disk.md), up to a quarter of the ceiling. The log was bounded at 32 MiB on disk, whatever the ceiling.
A sample takes about 9 bytes there, and 16 to 26 in memory.

**Fix.** The sample store adds up the memory of the heads that it has flushed since its last sync. At half of that quarter, a checkpoint is due. The other half is for the head in progress.

**An option that was argued.** Segments could be kept in memory while the disk is full. They are smaller, but need a second kind of file, and the log would still need a bound.

**Tests.** `TestTheWriteAheadLogNeverHasMoreThanAStartCanKeepInMemory` fails without the fix. `TestALogThatIsSyncedWhenThatIsDueCanBeReplayedOnAFullDisk` replays each such log.
On real processes and a full tmpfs, the case above got no sample back in 90 s before the fix, and all after it, in one run each.

**Cost,** counted from the code. A busy agent makes more checkpoints: with 256 MiB, one for about every 2 million samples, and never more than one for each flush. A host with 1,000 series makes none more.

**What is left.** A log that 0.5.0 wrote may still be too large, as may one from before the ceiling was lowered. So may one that grew while checkpoints failed and flushes did not.

## A source that was taken off the certificate

The store refuses the resend. The agent goes on owing the samples, and sends them once it is given the source again. `TestAnAgentResendsASourceOnceThatIsBackOnItsCertificate` shows that.
They are lost only if the agent is given up, or 50 hours pass. No fix was built, since each of these options gives up another promise or needs a new format.

| Option | Why not |
|---|---|
| Take the resend during a gap, from an agent that once wrote the source | A stolen key could then write that source's past, which is what narrowing ends. The store has lost the records by which it could check them. |
| Have the store sign each write's samples, and take back only those | The copy keeps merged samples, and not writes. It needs a new format on the agent's disk. |
| Have `terrace certs` refuse | It works without the cluster, and does not know when a source was last written. |

`TestAnAgentResendsASourceThatWasTakenOffItsCertificate` is marked as expected to fail.
