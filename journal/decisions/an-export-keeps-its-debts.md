# An export keeps its debts (35.1 to 35.6)

**The problem.** Two designs in a row guessed from refusals which samples to drop: [by counting refusals](../replaced/what-an-export-may-give-up.md), and then
[with probes and a scout](../replaced/an-export-passes-no-held-sample.md). Refused samples lay in an outbox of 16 MiB that had to drain, so something had to judge
that a refusal would last. A model that tested 0.5.0 fooled that judge with six receivers, and one `kill -9` was enough.

Prometheus drops a batch after a 400. vmagent drops the block. vmctl stops, and leaves the rest to its operator. Unlike them, an export has the samples in a store.

## The invariant

At every save, each selected sample behind the cursors is at the receiver, is listed as owed, or was given up by the operator. A debt is only series and times.

## What no design can do

A default Prometheus refuses what is an hour behind its newest sample of any series, or behind the last of its own series, and drops the whole request.

- "One series never stops the others" and "every sample arrives" cannot both hold there. The others make a refused sample too old within an hour.
- A backlog that is too old gives the same answers as an outage that ends just before the first request that would have been taken.
- A refusal tells one bit. To lose no sound sample costs a request for each bad one.

So the promise is that nothing is forgotten, and that order is kept for as long as a fault of ordinary length lasts.

## The design

A reviewing model's study proposed seven rules, from reading alone. They stand, with these changes:

| The study | What was built | Why |
|---|---|---|
| A sample is stepped over once the export is 30 minutes past it. | After 5 minutes. | One bad sample then delays its series by 5 minutes, and not 30. |
| The 5 minutes count from the refusal. | They count from the first take after it. | Otherwise every debt is ripe when a long outage ends, and a receiver that returns flaky costs samples their order. |
| The newest time that was taken begins as the cursor's. | It begins as none. | A first backlog of three hours would have gone behind the live samples, which makes it too old. |
| With nothing else to send, a bad series stops the export. | One series a minute may be offered up to a stretch past its refused sample, after 5 minutes with no take. | See below. |
| A refused request is halved at once. | All its series become debts, and are halved between stretches. | 200 bad series would cost 400 requests before the next host's turn. |
| Repeats after a crash count as passed. | Each request is appended to the ledger's journal. | Only requests under way are repeated, so they need no rule of their own. |
| 202s are owed by series. | By source and replica. | A healthy pair's follower is always owed its newest round, which would fill the book. |

**The lone step.** Cortex keeps the sound part of a refused request, and without a window for late samples it then refuses their repeats. If one request held all
of an export's series, every series looks bad, and no take can ever witness that. An export of one series is in the same state after one bad sample. Both are
ordinary use, and would have waited for an operator. The lone step gives nothing up, and its steps count only if one ends in a take. Its price: an outage of over
5 minutes that ends during those requests puts up to 5 minutes of one series out of order. They stay owed. `TestALoneStepRisksOneStretchOfOneSeries` shows that bound.

**Strides.** A try steps over 1 sample, the next over 8, and then 64. With no limit, an outage that began just as a debt ripened had one try step over the whole queue.

**Going back.** 0.5.0 ignores `owed-v1`. While anything is owed, `held-v1` has two lines of text, which 0.5.0 cannot read, so it refuses to start and names that file.

**The metric** is a file for the node exporter. A port would have needed a second option, and a series in the store would itself have been exported.

## Wrong guesses

- I let a search end at its deadline. With a receiver that takes a second to answer, it never reached a single series, and began the same halving every round. A search now goes on to its first result.
- I took one refusal of a sound series' batch for harmless. At Cortex, a series with a bad sample now and then delayed its neighbours by 5 minutes each time.
  Series that are owed anything now have their own requests, of one sample each. The first such refusal still delays the neighbours.
- With the budget spent, I let a queue grow until its head was an hour old. 1,000 series with 20 minutes of bad samples each then stayed an hour behind, at the very edge of the receiver's window. They now stay 30 minutes behind.
- The ledger had drafts that were only read, to count late mends. After a change to a receiver that takes drafts, owed points passed for sent.
- One sample of each series in every request would make all repeats harmless. It also repeats the labels for each sample, and so slows a backlog to the speed of live samples. It was not built.

## What a tester then found

A model that had not written it had 40 minutes with real receivers.

| Find | Cause | Mend |
|---|---|---|
| At Cortex's limit of series, 67 new series a second starved the sound ones that shared their requests. 0.5.0 had kept up. | Telling them apart costs two refusals for each new series, which spent the budget. | A set of bits has the series that were lately taken. The others go in requests of their own, and are searched last. |
| One host with 120,000 refused series stopped all hosts for good. | The book was full, so nothing was sent, so no take could witness the refusals. | Series that were never taken make room at once, and others as soon as there is a witness. A full book lets sources go on one at a time. |
| After an upgrade, a backlog of a pair's survivor was lost again. | No 200 had been seen, so each 202 counted as a take. | An empty request tells what a 202 means. Until one has, it is no take. |
| A second kill repeated 45,800 paid samples. | The journal took nothing between its replay and the next save. | The ledger is saved at the start. |
| With that mended, sound series that began later starved in the same way. | They were as unproven as the refused ones. | New series of a metric that was refused alone have a third standing. The tester did not see this mend. |
| A test of bad samples together with an outage had been deleted with the scout. | | It is back, and [fails](../bugs/exports/export-passes-sound-samples-beside-bad-ones.md). |
| [Samples that only the other replica has are dropped](../bugs/exports/export-drops-what-only-the-follower-has.md). | Debts of replicas are settled by source. | Open |

## What it costs

- A backlog that the receiver finds too old waits for the operator. The scout used to find the way in one to five minutes.
- A bad sample delays its series by 5 minutes, where it took seconds. A backlog waits those 5 minutes too.
- A lasting refusal costs up to 20,000 requests and then 10 a second. 1,000 series cost about 3,500 in ten minutes before, and now about 6,000.
- Sound samples that a receiver has kept of a refused request stay listed, until an operator gives them up.
- One more write for each request, and one more sync every 5 s.

## Tests

`debts_test.go` draws receivers by order, window, what they keep, size, bad samples, random 400s and 503s, lost answers and elections. It draws late writes, backlogs, takeovers,
restores, and a kill or a power cut at any request or save. It checks the invariant on the files after each kill, and that a receiver which relents ends equal to the store.
The tests that demanded giving up are gone with the scout.
