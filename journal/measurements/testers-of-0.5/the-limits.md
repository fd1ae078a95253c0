# Finds at the limits, at 5524e0d2

Unchanged binaries as separate processes, on a folder store, with several scenes at once on 6 cores. `lab.py` is that of budgets/, with three functions added.
Nodes were made small with `--max-memory` or `--memory`. Figures for default sizes are by proportion, and were not run.
No acknowledged sample was lost, and no answer was wrong. Find 1 loses samples at the sender, by a 400. Finds 2 to 4 stop all summaries. Raw answers were not checked in those three.

## 1. LOSS: a backlog of ended pods gets 400, and so do new live pods (W11, W12, W4)

`backlog-of-ended-pods-keeps-new-hosts-out.py`: **3 runs of 3. The control passed, 2 of 2.**

A raw node of 1 GiB is said to take 14,000 new sources a day. A sender replays a day in which 12,000 pods ran, 90 at a time at most. All ended with staleness markers, over 50 minutes ago.
**Only 6,201 of 12,090 pods are stored.** The rest get 400, which senders drop, and so do 90 new live pods. The same requests succeed 70 s later, so a retry could mend it.

**Cause.** `transaction` (storage/samplelog/transaction.go, `a.room.renew()`) reserves 12 KiB for 70 s after any write, by the wall clock, however old its samples are and though they end the series.
`lackOfRoom` (room.go) then gives a final refusal, though the room is taken only by reservations that are about to lapse (`headerRoom`, idle.go). Old series have a rule of their own (backlog.go), and old sources have none.
The manual says that a source is live "until it has missed three scrapes". These had missed hundreds. Unlike L20 there is no flood: live, the same data fits 60 times over.
The replay must be quick: over 6,200 pods a GiB within 70 s. The script's pods have one series each.

## 2. HANG: an aggregator that has fallen behind never catches up (P11, M4)

`aggregator-behind-never-catches-up.py`: **2 runs of 2,** one as a draft. **The control passed, 1 of 1.**

One agent has 2,400 pods of 200 series, on a raw node of 512 MiB whose limit is 671,000. The aggregator is paused for 90 to 160 s, while eight minutes of backlog are stored. From then on every round fails:
"the request needs 324 MiB, and of the node's 512 MiB, data takes 140 MiB". That was watched for 4 minutes. A restart of the aggregator mends it at once.

**Cause.** `shard.readHeaders` (role/aggregator/round.go) asks for all headers since its cursor in one call. `headers` (role/store/calls.go) charges 3 x (512 + 8 a metric) bytes for each, and a live source keeps 16 exact ones and more merged ones, so the reply never shrinks enough.
`since` handles `TooLarge`, and `readHeaders` does not. The shard is not dropped, since engines keep asking for it. A second aggregator, which would load the shard afresh, was not tried.

## 3. HANG: after a restart no aggregator can load a shard of many ended pods (P11, W11, W12)

`restarted-aggregator-cannot-load-its-sources.py`: **3 runs of 3,** one as a draft with no second aggregator. **The control passed, 1 of 1.**

An aggregator of 192 MiB serves 20,000 ended pods of 400 metrics in 114 MiB. That is 72% of the stated number for its size. After a plain restart, neither it nor a second one can take the shard:
"the reply to raw/sources: ... needs more than the node can ever spare". No round ends for the whole cluster. That was watched for 3 minutes. By reading it lasts until enough pods are 50 hours old, or for good if they keep coming.

**Cause.** `shard.load` (role/aggregator/round.go) reads the whole table in one call, in which each row spells out its metrics (`Snapshot.row`), and `readReply` (platform/wire/wire.go) charges three times that.
The room for sources (`header.SourceBytes`, `roomFor` in intake.go) counts no metrics. The raw node's own charge (`sources`, role/store/calls.go) is 24 bytes a metric and source, so a small raw node should fail alike.

## 4. HANG: pods that end without staleness markers fill an aggregator (W11, W12, M3)

`silent-pods-fill-the-aggregator.py`: **3 runs of 3,** one as a draft. **The control passed, 1 of 1.**

At about 10,000 such pods of 400 metrics in a day, an aggregator of 192 MiB has 133 MiB of live data, and refuses the store's headers. All summaries stop. That was watched for 3 minutes.
A pod takes about 12 KiB, where "a little over 1 KiB" is stated and counted. By proportion a default aggregator stops well before its 160,000 a day. The process stayed under its ceiling.

**Cause,** by reading and by the control, with no profile. `sourceActivity.silent` (role/aggregator/silences.go) is a map with an entry for each metric of each silent source, kept for a day and not counted in `roomFor`.
Once one call for headers fails, the next is larger (find 2). The script sends its pods in minutes, so a slow day may end at another refusal.

## What held

- `fuzz-extremes.py` judges summaries, raw nodes and the store by a model of its own, under late writes, kills, pauses and emptied disks. Its five shapes are over 12,000 pods on agents of 96 MiB, 40,000 metric names,
  labels of up to 55 KiB, hosts dealt over 8 agents, and backlogs of 49 hours on a raw node of 256 MiB. About 2,500 answers were right, and no node passed its ceiling.
- With `restore` (pods on 48 logs, and backlogs), and an agent killed just after it, all answers were right and summaries came back: 2 runs. Three earlier ones forgot to install the lost plan again, and their raw answers were right.
- `fuzz-teams.py`: 60 owners made 696 installs, six at a time, while nodes were killed. No edit was lost, and 3,168 answers equalled the store's.

## Leads

- **Ended pods whose metric names differ take 17 times the stated memory, until retention (W11).** `lead-ended-pods-that-differ.py`. With 1,000 metrics, of which 20 vary, 3,950 ended pods took **21 MB** after a restart,
  in 2 runs of 2. In the control 6,360 equal pods took 2.4 MB. The manual says "about 250 bytes" each. **The lasting refusal was not shown:** 800 new pods were then taken, since the sender had given up at two thirds of the room.
  With 500 metrics, three runs that were ended by hand had slowed to a trickle near 9,900 pods, where their control took 12,000 at full speed. One of the three dealt equal pods' series to four requests (`queues`).
  `pack` (storage/samplelog/packed.go) shares a shape only between sources with equal writers, headers and metrics. Others pay about 1 KiB and 4 bytes a metric, and `idleOverflow` (resources.go) then takes the room of new sources.
  To finish: rest the sender for five minutes whenever it stalls, and go on to 7,000 pods. By arithmetic, 14,000 such pods a day of 100 metrics fill a GiB's room in about ten days of the 35.
- `export` (serve/export/backlog.go), an emptied agent (`catchUp`, role/agent/fetch.go) and the ruler's list of hosts (`eachHost`, role/engine/rules.go) make the same unbounded calls as finds 2 and 3.
- A write that a raw node is always short of room for, but that is not `TooLarge`, is never split (`appendBundles`, `mayFitInPieces`), so it may get 503 for good.
- Find 4 with so few live pods that replies are under 64 KiB, and so uncharged: the aggregator may then pass its ceiling.
- With 12 hosts and about 300 queries under constant edits, both aggregators reached 0.9 to 1.0 GiB (`fuzz-teams.py`). A longer run may pass the ceiling.
- One series with over 16 MiB of samples in a window (`maxRunBytes`, execution/evaluate/scanner.go), such as a day of a histogram of 400 buckets.
- Once, in a draft of find 2, the paused aggregator was gone afterwards, with nothing logged. It did not recur in two runs. The harness's limit of 6 GiB or another user's signal may have ended it.
- Not tried: hundreds of agents, a bucket, and cores starved on purpose. The 6 cores were saturated for much of the time.
