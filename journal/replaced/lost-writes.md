**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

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

An agent that is gone would block reads for ever. After 5 minutes the refusal becomes a warning. A fleet that always has a dead
agent with a claim will always wait those 5 minutes: its silence before the loss proves nothing, since its markers may be what was lost.

## Runs

docs/guarantees.md describes the machines. Each run cut one ring, and then both. The times are from the ring's return to the last receipt.

| Run | Agents | One ring | Both | Samples audited | Lost | Planned queries served from summaries |
|---|---|---|---|---|---|---|
| One busy machine, logs cut back by 10 to 22 s (5aa831e) | 200 | 60 s | 36 s | 4,471,918 | 0 | 100% of 1,731 |
| Machines (ddefa34) | 2,000 | 2 min 4 s | 2 min 47 s, after a start of 4 minutes | 9,720,512 | 0 | 93% of 8,324, up to 3 minutes after the second cut |
| Machines (aa1169a) | 2,000 | 2 min 1 s | 2 min 55 s | 46,381,933 | 0 | 36% of 9,495 |

At 2,000 agents the rings' processors set the time, with 83 hosts for each core. A fuller ring would take longer, and may pass 5 minutes.

In the last run the rosters gained the writer for direct writes, though there were none. Its stand-in needs the store, so summaries stopped with each outage, and
history was built again. The likely cause is the controller's count of a source's samples, which saw a batch in doubt in the store and not yet on its agent.
An agent now says that its copy is not whole while a batch is slow or in doubt. That has a test, and has not been run on machines.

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
  A sender's own sample that is out of order and under a minute old has the same hole still. Noting every sample that is older than the agent's newest would close it,
  but a sender's queues overtake each other all the time, so each repair would send four hours of everything. It needs the order of each series, which the sample store knows.
- **A slow read passed the hole off as whole,** with a p99 4% off. The guard asked only after the answer, and the repair had ended 0.5 s before that.
  It now also refuses a read that began while the ring was known to lack samples.
