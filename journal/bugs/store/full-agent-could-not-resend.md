# A full agent could not resend, and said that it owed nothing (2.6)

**Found by** a model testing the operator's tools. An agent with 128 MiB acknowledged 30,000 hosts. A restore of a recent backup lost some of them for good.

**Cause.** The agent's copy takes memory for each source and each active series. Past a quarter of the ceiling, further samples were left to the store alone.

**Fix.** They now go to the overflow: files in the form of the write-ahead log, which only a resend reads. One journal for each log stands for all their sources, so a loss is found as for any source.
A checkpoint syncs the files, and until then the write-ahead log has the samples. So a write waits for no further sync.

The overflow may take `--disk`, and is halved while the disk is nearly full. The agent remembers how many records each part should have.
If a resend finds fewer, the agent tells the log. The gap then stays unmended, and status says that the agent can only be given up.

| Option | Verdict |
|---|---|
| Refuse the writes | Not built. It loses samples for certain, to guard against a rare restore. |
| Keep the whole write-ahead log for two days | Not built. One sample with no room would keep all the others twice. |
| Only say that samples are lost | Not enough while there is disk space. |

**Tests.** `TestAFullAgentResendsWhatItHadNoMemoryFor`, `TestAnAgentThatCannotResendItsOverflowSaysSo` and `TestTheOverflowIsDeletedOnceItIsTooOldToResend`.

**What failed.** A model testing the first version found two faults in it.

- Each log read the files for itself. With 16 logs, an agent of 128 MiB took 313. One reading now serves all: `TestOneReadingOfTheOverflowServesAllLogs`.
- A failed append was only counted. A restart on a full disk thus lost samples, and a write that got 503 made the agent call itself short.
  A checkpoint now first writes the part again from the write-ahead log: `TestTheOverflowOutlastsAFailingDisk`.

**Cost.** A flooded agent may use 4 GiB more disk, by default.

The agent's disk is now in version 4. That also covers key 7 of the holdings, which [an earlier fix](emptied-agent-refills.md) had added with no new version.
Version 3 is read as it is: see `TestAgentsResendWhatTheyTookUnderAnEarlierRelease`. An agent that went back to 0.4.0 [at first deleted its copy](going-back-deleted-agents-copies.md).

**What is left.** An agent that wipes a damaged copy deletes its overflow too. It does not know what it had, so it cannot say what it lacks.
