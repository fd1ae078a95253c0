# An agent was believed before its copy had caught up (31.4, 31.8, 31.9, 31.15)

**Found by** three models that tested the operator's tools, the bucket and the record of requests, and by a fourth that read the code.

| Id | How it showed | Cause |
|---|---|---|
| 31.4 | An agent on an old or damaged disk ended a gap without an ended pod's 240 samples. | The store asked only whether its *last* write lay in an absence. Only an emptied copy recalled its sources. |
| 31.4 | So did an emptied agent that had joined after the backup. | It recalled a log only on meeting its own old record there, and an aggregator's word set no deadline for its copy. |
| 31.8 | One scrape by a clock that was three days ahead emptied a copy, and the agent then owed nothing. | The copy aged by the time of any sample that the store took. |
| 31.9 | A sound agent that crashed after a resend had to be given up at the next restore. | A resend is in no write-ahead log, so the next absence began before it. |
| 31.15 | An owner that had loaded a mended gap ignored a late aggregator. | A test of `Mended` |

**Fix.**

- In each run an agent recalls every log that it watches: what it wrote there before its copy began, and during each absence that the log has not been asked about.
  The holdings then know what they lack, fetch it, and say `Short` if the store loses it first. One missed write has the agent recall all logs.
- The agent tells the store when it last did so. An absence that was unchecked at the loss counts if any write followed it.
- A torn file of the write-ahead log begins an absence, even if later files are whole. Old absences are merged, and no longer dropped.
- A copy ages no faster than the agent runs. A jump of the clocks counts only after 51 more hours of running.
- A checkpoint follows a resend and a recall. A mended gap takes an aggregator's word.

**Options and wrong guesses.**

- The study would end an absence only once all is fetched. The holdings already track that, so it ends at the recall.
- A first version recalled only the logs that the agent writes, as the study says. An existing test then failed: a log that has gone back may not know the agent, and it had been named by another log by luck. Hence the recall of all logs.
- It also kept one time of checking. A recall just after the loss then beat the aggregator's word, and washed the absence clean. The agent now sends the last two.
- A recall was never whole while a gap was open, so a restart during one would have cost a sound agent its word at the next. It is now whole unless that gap doubts the agent.
- Recalls first ran in the loop of backfills, where one log that was down held up the fetches from all others.
- A checkpoint dropped the empty holdings that a recall had just made, and a failed recall of an unwatched log then waited a minute. A test showed that once in 60 runs.
- Every unchecked absence first counted against an agent. A tester showed sound agents that then had to be given up: one with no room for its sources, and any that had restarted under 0.5.0.
  An absence that no recall could check is now judged by the last write alone, as before. So an old disk of such an agent can still pass.
- An aggregator's word about a write that came after a gap was found also cast doubt on its agent for that gap. Seed 50 of the simulation showed it. Such a write no longer counts.
  The price: if it hides an earlier write that an old disk lacks, the agent is believed, as in 0.5.0. The change did not mend 31.26, which was the guess.
- Letting the copy's clock catch up with the samples' at a bounded rate would never expire a copy whose first clock was years behind.

**What is left.** Only the backup, the replaced store or an aggregator shows that an agent wrote a log. After a snapshot nothing shows that a recall came before the loss unless a later record was lost too, so an emptied agent may be named though all came back.
A repair takes the word of an emptied agent that has not recalled the log.
The fix has also brought a fault that is not yet traced (31.26): in one seed of a tester's script, a sound agent that restarted between two blind restores had to be given up, where 0.5.0 believed it. No sample was lost.

**Tests.** `recall_test.go` and `TestAnEmptiedAgentRecallsTheLogsThatItNoLongerWrites` in `internal/role/agent`.

**Cost.** One call for each start and watched log, a read of headers, and a checkpoint. `BenchmarkRecall` has the owner's share: 0.9 ms in a log of 10,000 sources, on a loaded EPYC core. By that figure, 10,000 agents that restart together cost the raw nodes 9 core-seconds. No such fleet was run.
An agent that was killed during a write, or has lost its disk, calls every log once. One that loses the store before its first recall has returned must be given up.
After a long stop, an agent keeps its old samples for 51 hours of running.
