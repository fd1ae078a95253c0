# An export passes no held sample (the rest of 23.1)

Replaced by [An export keeps its debts](../decisions/an-export-keeps-its-debts.md).

**The problem.** A receiver insists on order, takes empty requests, and refuses every sample for some seconds. A backlog of 5 hours then lost thousands of samples.
[A review](../measurements/review-of-changed-tests-and-limits.md#the-exports-two-losses) found it. The search went on past a sample that was refused alone, on the word of an
empty request. Once the receiver was mended, it took a later sample first, which made the earlier ones out of order or too old.

## The invariant

Nothing is sent that could make a held sample out of order or too old. A series is offered only from its first held sample, and no stretch begins
over 30 minutes after the oldest. That holds until the sample is taken or given up.

To give a sample up takes a *witness*: another sample that the receiver takes between two refusals. Under the invariant there may be no real one to offer.

| Witness | Why not, or why |
|---|---|
| An empty request | The cause of the bug. |
| Go ahead, but offer the old samples again first | [Tried](export-lead.md). It still lost 139 to 464 samples in 4 of 23 outages. |
| A repeat of a sample that was taken | There is none after a start, and VictoriaMetrics counts repeats twice. It is kept for receivers that refuse probes. |
| A bare probe series | A limit on labels, or a route, may pass it and refuse every real sample. Then all would be given up. At another Terrace it would have none of the sender's hosts. |
| A staleness marker as the probe | No query shows it. But a receiver that drops NaN before it looks further would see an empty request. We did not test for one. |
| **A probe with the value 0, and the labels of a real series** | Chosen. It adds a series at the receiver, but only after a refusal. |

The probe's time is within 30 minutes of the oldest held sample, or one that the receiver already has. Each run has its own probe series, so an earlier run's order does not bind it.

The scout is the one exception. An export that has no witness steps ahead by half hours, first with probes and later with real samples, and each step directly follows a harmless probe.

## What cannot be had

A model that wrote none of the code tried to break this, and could not.

- **A.** Others have fed the receiver. It refuses the first 4 hours of the backlog for good, takes the last hour, takes empty requests, and drops a whole request for one bad sample.
  An export that ever delivers has a first request with samples that is taken, say number n. It holds only samples of the last hour.
- **B.** The receiver takes empty requests, refuses every sample until just before request n, and is sound from then on.

The answers before n are the same, so B gets request n too. It takes it, and 3 hours are too old. Only never to send it is right in B for every n.
In A that delivers nothing, and the sound samples grow too old in turn. The counts of Remote Write 2.0 help only with a receiver that keeps part of a request.

So an outage that ends between a step and the probe before it costs samples, and the log counts them. How often there is a step is a choice.

## Numbers

A backlog of 5 hours of 100 series, for receivers without a window for samples out of order (`export-to-an-ordered-receiver.py`). Each cell is one run.

| Receiver | Sound samples | Lost before | Requests before | Lost now | Requests now |
|---|---|---|---|---|---|
| Prometheus, refusing for 7 s | 30,000 | 5,164 | 21,488 | 0 | 923 |
| Prometheus, refusing for 40 s | 30,000 | 4,589 | 26,761 | 0 | 959 |
| Prometheus, refusing for 1, 2, 3 and 100 s | 30,000 | not run | | 0 | 920 to 1,103 |
| Prometheus, finding 4 hours too old | 6,000 | 24 | 33,708, in 28 s | 0 | 22,151, in 61 s |
| Cortex, at its limit of series, so that it refuses probes | 27,000 | 0 | 13,182 | 0 | 7,294 |

In simulated time, at 10 ms a request:

- The same backlog was sent through 2,421 outages, nearly all of random lengths from 10 ms to 8.5 minutes. Two lost samples: 9,100 after 75.9 s, and 24 after 158.3 s.
  Both ended at the time of one of the scout's tries. About 80 ms of each try put the backlog at stake, and from the second on about 300 ms more put one series at stake.
- An outage was ended at each of the first 520 requests of a smaller backlog. In 86 it ended just before a step, and cost samples. No other cost any.
- 6,000 seeds of `TestAnOutageOfAnOrderedReceiverCostsNoSoundSample`, and 1,500 of the older seeded test, passed.
- 1,000, 6,000 and 54,000 bad samples of 100 series cost 2,252, 12,304 and 20,705 requests, and 1,000 of one series 3,099. Two for each sample is the least, short of a streak,
  since an outage can cover any one request. So 23.4 stays as it is.

## Wrong guesses

- The first step came after 5 s. Then 3 of 407 outages ended on a step, and two of those lost 9,100 and 18,156 samples. Short outages are the common ones, so the first step now comes after 35 s.
  A backlog that is too old waits that much longer, and loses that much more if the receiver's window is moving.
- I kept one taken sample to repeat. A receiver that keeps part of a refused request soon has a later one of that series, and refuses the repeat. Eight are now kept.
- I let the scout offer held samples only within the 30 minutes. With such a receiver, the only one that it takes may be the very last.
- A refused group of streaks was tested by the newest sample of a random series. That lost 30 sound samples at the end of a time that was too old, in real Prometheus.
  The series that reaches furthest is now tested, in order.

## Left

- A receiver that takes the probe, and refuses every real sample by its name, is not refusing everything. Those samples are given up.
- If the receiver refuses probes, and a series' first sample is bad, a step in that series has no sure guard.
- If it refuses probes, insists on order, and finds hours too old, the first unsent sample that it takes costs that series up to an hour. That is a choice: the
  alternative is to offer a whole series in order, sample by sample, at each try.
