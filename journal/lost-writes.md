# When the raw store loses what it acknowledged

## The problem

At 786a945, 2,000 agents wrote to two Cortex rings, and one ring's three machines lost power. Three minutes later 281,054 of
12.9 million audited samples were missing, and answers claimed an error of 0. Restoring the embedded store from a backup
gave 150 from summaries and 1 from raw.

An agent checked its own markers each minute, and replayed its log if one was gone. That misses three things. Its markers may be
in another ring, or on a replica that kept them. Its log held a few minutes. And nothing told readers meanwhile.

## Finding a loss

| Option | Verdict |
|---|---|
| Make Cortex sync | It has no such setting. It syncs a log segment when that ends, so `wal_segment_size_bytes` bounds the loss in bytes, and never to zero. Not run. |
| Compare the store with the agents' copies | Cortex computes no digests, and reading all of it every two minutes was estimated at 25 cores. A read also shows a sample that one replica has, so it cannot prove that the next read will. |
| Take any outage for a loss | A frozen ring, an overloaded one, or a new leader's gap would each cause a resend by the whole fleet, just when the store is weakest. |
| A token in Cortex's metadata, which lives only in memory | It vanishes at a restart, but also after 10 minutes without a controller, and one surviving replica hides the other two. |
| A pulse each second | Chosen. It says how far back the loss reaches, and is exact for the embedded store, so a plain restart of that costs nothing. Alone it misses a sync that falls just after the last pulse, and a loss of two replicas. |
| Each machine's start time | Chosen too. It finds every restart, and tells one replica's from two. Metrics are read only on a new connection. |
| An agent's own markers | Kept, since they come in the same read as the notices. They are the only sign of a loss that falls between two pulses. |

## Telling agents, and hearing back

The first idea was to pass the loss down in `Changes`. But no rounds run without a plan, and an agent that is cut off from all but
the store still takes writes. A call from the leader to each agent has the same flaw, and 40,000 handshakes. So notices and receipts
are markers. They cost what the audit did: 40,000 reads in 52 s at 7 ms are 5.4 cores, and the pulses of 15 rings 0.2, where the
samples take 135 to 165. That is computed from the costs in docs/raw-store.md, and was not measured at that size. The price is time:
an agent that saw no failed write hears up to a minute late, and reads wait for the last one.

Agents send blindly, from the sample store, through the ordinary path with claims and markers. A store loses by time of arrival, so
each agent remembers when its late samples arrived.

## Refusing reads

A catalog that lists the loss is too late by a poll, and the embedded store is back in a fraction of a second. So a reader needs a check
that is newer than its connection. A poll keeps that true, and a healthy read waits for nothing. The first read on a new connection
waits for one pulse.

An agent that is gone would block reads for ever. After 5 minutes the refusal becomes a warning. At first a fleet, which always has a dead
agent with a claim, always waited those 5 minutes, for every read. Three rules now narrow that. None was measured by itself.

| Rule | Why it is sound | What it leaves |
|---|---|---|
| An agent counts only for the rings of its samples and of its markers. | It has stored nothing in the others. | 2 rings of 15 |
| The loss names the sources that are still owed, and a read that rules them out goes on, with no warning. | A source is a value of a label. Other labels prove nothing: the lost write may have held a new series. | Every read by service, and the dead agent's stand-in, so all summaries |
| The 5 minutes run from when the leader first saw the agent silent and out of reach, which may be before the loss. | It is not a proof, since the agent may have returned for a moment and lost its markers too. So answers warn. | An agent that died in the last 5 minutes, for the rest of them |

## Runs

docs/guarantees.md describes the machines. Each run cut one ring, and then both. The times are from the ring's return to the last receipt.

| Run | Agents | One ring | Both | Samples audited | Lost | Planned queries served from summaries |
|---|---|---|---|---|---|---|
| One busy machine, logs cut back by 10 to 22 s (5aa831e) | 200 | 60 s | 36 s | 4,471,918 | 0 | 100% of 1,731 |
| Machines (ddefa34) | 2,000 | 2 min 4 s | 2 min 47 s, after a start of 4 minutes | 9,720,512 | 0 | 93% of 8,324, up to 3 minutes after the second cut |
| Machines (aa1169a) | 2,000 | 2 min 1 s | 2 min 55 s | 46,381,933 | 0 | 36% of 9,495 |
| Machines (6bb48c3) | 2,000 | 1 min 6 s | 2 min 25 s | 58,493,309 | 0 | 72% of 9,960 |
| Machines (f66939e's change, on ecfeeb6) | 2,000 | 1 min 10 s | 3 min 10 s | 42,157,724 | 0 | 79% of 9,960 |

At 2,000 agents the rings' processors set the time, with 83 hosts for each core. A fuller ring would take longer, and may pass 5 minutes.

At aa1169a the rosters gained the writer for direct writes, though there were none. Its stand-in needs the store, so summaries stopped with each outage, and
history was built again. The likely cause is the controller's count of a source's samples, which saw a batch in doubt in the store and not yet on its agent.
An agent now says that its copy is not whole while a batch is slow or in doubt. At 6bb48c3 no source was taken for a direct one, and summaries went on while both rings were down.

## Sending again made every graph stale

At 6bb48c3, 2,771 queries were still refused. Some came while paused agents needed a stand-in and their ring was down, which no design can serve. The rest were graphs, refused because a pane
from 7 minutes before the cut was 3 minutes stale. Only a resend reached that far: each one counted as a change, and 2,000 of them kept the engines evaluating the newest panes first.
But a resend changes nothing in the agent's copy. Only a stand-in that read the hole can have made a wrong pane.

| Resends | Refused and failed, of 9,960 | Around the first cut | After the second |
|---|---|---|---|
| Are changes (6bb48c3) | 2,771 and 3 | 1,377 | 1,397 |
| Are never changes. Unsound, built only to bound the gain, and not committed. | 433 and 0 | 350 | 83 |
| Are changes unless the controller vouches that every aggregator refused the hole (f66939e) | 1,889 and 116 | 863 | 1,142 |

Each is one run, and the last has other changes too. So the sound rule has won only a third of what there is to win. In that run the controller vouched in nearly every notice,
and history was stale after the second cut all the same. The cause was not found. One agent that reports its resend makes a whole shard stale, and it does so if its own lost marker is older than
any notice yet, if the controller does not say in 4 s who owns its sources, or if it reads the first notice of a loss that has just grown. Count those three next.

- The first version counted any read that passed on a node's own check. Once a loss is narrowed such reads are common, and harmless, and it stopped vouching 40 s into the repair.
  Now only those before the node knew of the loss count.
- Putting the change off until the repair ends was not built. It only moves the same rebuild to later.
- Tracking which panes a stand-in made would be exact, and need no vouching. It was not built, since it changes the protocol of every tier.

## What went wrong

- **Two minutes is not a bound.** Linux writes back within 35 s by default, but the test machines were set to 10 minutes. Two replicas came back
  with an empty log after 3 minutes of writes, and another cut its log at a damaged record two segments up. The pulse found the true
  extent only because the third replica was still starting. While a loss is open, the leader now reads its last hour of pulses through each address.
- **A ring took 4 minutes to start.** Its ingesters were compacting before they served. The probe of the store's settings had left a late
  sample alone in its series, which a young TSDB replays as in order, so the head seemed days long. It now shares the live sample's series, and the next run's starts took 31 to 77 s.
- **A batch in doubt was left out.** The store took its samples and lost them, and the batch reached the agent's copy only after that had been
  read. The resend now waits its turn behind it.
- **Sending again makes live samples late ones.** Driving Cortex's TSDB (0.308) directly, a series that had both floats and histograms failed to compact
  in 6 of 20 seeds after two resends, and in none after one. Series of one type, or of whole and fractional histograms, never did.
  A mixed series is now sent only what a read lacks.

## After a failed sync

| File | Before | Now |
|---|---|---|
| The log | Right: the write failed, and the next went to a new file. | The same. The test disk now models a file that reads well and is never durable. |
| A segment of the sample store | Synced again at the next checkpoint, which succeeds, and the log was then deleted. | The store counts as damaged. The log outlives a failed checkpoint. |
| State files and manifests | Right within a process: each try writes a new file. The next process trusted a name that was never synced. | An agent writes its state anew, and syncs the sample store's folder, before it relies on them. |

## Two faults that the history checker found afterwards

Both showed only with several power cuts in one cluster under load (seed 60173). The run on machines, with two cuts, had shown neither.

- **A second cut lost what the first repair had sent:** 591 and 788 samples in two clusters. They had been sent again 45 to 58 s after their time, so the agent
  noted them as live. But they arrived behind newer samples, so Cortex had them in its log of late samples, which a later cut takes whole. The wrong guess was that
  age tells which log a sample is in; order does. All that is sent again is now noted as late (`TestWhatWasSentAgainSurvivesASecondLoss`).
  A sender's own sample that is out of order and under a minute old had the same hole. Noting every sample that is older than the agent's newest would close it,
  but a sender's queues overtake each other all the time, so each repair would send four hours of everything. The sample store now gives the order of each series.
  That misses a newer sample that went through another agent. A second writer reads its batches back anyway, and sees it there. The first is not told that it has a rival,
  so it asks the controller every 10 minutes and before each repair. Asking only before a repair was rejected: behind a balancer, every agent would send four hours.
- **A slow read passed the hole off as whole,** with a p99 4% off. The guard asked only after the answer, and the repair had ended 0.5 s before that.
  It now also refuses a read that began while the ring was known to lack samples.

## Agents read the hole too

The guard covered engines and aggregators. Agents were left out on the belief that an agent's copy has whatever the store lost. That holds only for what it wrote itself.
The history checker (seed 60173, on rings) found two results, each with a host that had moved from one agent to another.

- **An acknowledged sample was changed.** 3 s after the ring was back, the new agent compared a late sample with the hole, found no conflict, and took it. The old agent's resend then lost. 73 answers were wrong.
- **152 answers from summaries were wrong for a minute.** The old agent went dormant, so the new one became its deputy, refilled its copy from the hole, and answered from that.
  The first suspect was the rule that leaves panes fresh after a resend. It was not the cause: that rule never applied to a shared source.

The choice between HA replicas reads the store in the same way, and the embedded store judges conflicts by itself after a restore. Both now follow the same rule.

| Option | Verdict |
|---|---|
| Give agents the readers' guard | 40,000 polls a second, and a deadlock: a batch in doubt would wait for the loss to end, which waits for the resend behind that batch. |
| Look for a notice in the store after each read | The notice comes a second or more after the ring is back, and later still if another ring is down. |
| Distrust refills once a notice arrives | It shortens the wrong answers, and prevents none. |
| Ask the leader whether *another* member still owes these sources | Chosen. A source with one writer is answered from the catalog, and its live writes ask nothing. It costs a shared source one call for each batch, beside its reads of the store. |

Leaving out the agent's own debt is not enough against the deadlock. Two agents behind a balancer each have a batch in doubt after a cut, and each would wait for the other's resend.
So such a batch is closed as refused, its times are marked and refilled, and it is written again later (`TestTwoWritersWithBatchesInDoubtMendALoss`). A new batch is refused before it is logged, so few pile up.

Refusing for as long as the other agent stays away was rejected: a sender retries a 503 for ever, so one dead machine would stop its hosts for good. The wait ends when reads go on.

The rule that leaves panes fresh was then checked, by reading, against each other place that keeps results. The aggregators' archive, kept refreshes and copies between engines hold only panes
from agents and stand-ins, so they can hold the hole only if one of those read it. The rule stays. That reading found two other gaps, of about a poll each, which no run has shown.
A stand-in could learn that a loss was overdue before an engine knew to warn, and the warning could end before the engine had heard of the resend. The warning now starts 2 s early and ends 10 s late.
