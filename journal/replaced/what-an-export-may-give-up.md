# What an export may give up (18.3, 23.1 to 23.4)

Replaced by [An export keeps its debts](../decisions/an-export-keeps-its-debts.md).

The walk past refused samples, the scout's steps and most of what is left below have since been replaced. See [An export passes no held sample](an-export-passes-no-held-sample.md).

**Found by** a model testing the export against Cortex 1.21.1 and VictoriaMetrics 1.151.0.

| How it showed | Cause |
|---|---|
| A mistyped path lost 1,000 of 1,000 samples. | VictoriaMetrics answers an unknown path with 400, and every 400 was taken for a verdict on samples. |
| The words "out of bounds" in one label cost 30 other hosts 440 to 775 of 5,400 samples. | Cortex quotes the label. The export matched the words, and dropped old batches unsent. |
| One histogram that was too large cost its series the other 19. | The words said "the rest was kept", but Cortex drops a series' whole entry. |
| 2,000 samples with a dotted name took 4,000 requests, while all hosts waited. | Those words were not on the list. |
| After a crash, one series' "too old" cost late series of its host (18.3). | The export guessed from its ledger what the receiver had. |

Three rounds of fixes had each added phrases, or rules about them. All of those are now deleted.

## What cannot be had

A receiver that drops a whole request for one bad sample tells one bit for each request. A batch of n bad samples, and the same batch with one
sound sample in it, look alike until that sample is sent alone. So never losing a sound sample costs a request for each bad one.
A binary search within a series does not help: a sample that is taken early makes those before it out of order.

Nor can an answer show that a receiver kept the rest of a request. A repeat of a kept sample is taken just as a first offer is. So a receiver that keeps
part of a refused request, and counts repeats twice, gets repeats from any search. None of the three real ones does both.

## Options

| Option | Why not, or why |
|---|---|
| More phrases, matched outside quotes | Covers only known receivers, and it was the cause of all five bugs. |
| Test 32 random samples of a refused batch, and drop it if all are refused | Few requests, but 100 series with a hole and one sound series is 18.3 again. |
| Search each refusal at once, to the last sample | A receiver that refuses 375 series for good, at 20 ms a request, stops the export from ever catching up. |
| Note refused times, and read them from the store later | By then newer samples of the series have made them out of order, and the ledger may have forgotten what was sent. |
| A made-up series as a test of the receiver | It pollutes the receiver, moves its clock, and a limit on series refuses it. |
| **Hold refused series, and search beside the export** | Chosen. |

## The design

- A refused batch goes to the outbox, which is saved before cursors move. Newer samples of its series queue behind it, and other series go on.
  The export goes at most 30 minutes of sample time ahead of a held sample that may yet be taken.
- The search halves by series, and then walks each series from its oldest sample.
- A sample is given up after two refusals alone, with another sample taken between them. One outage cannot cover both, wherever it begins or ends.
  The order counts from when requests began, since an answer may be older than it looks.
- The walk passes a refused sample only if an empty request was taken just before and after. Otherwise an outage that ended in mid-series would make
  the series' beginning out of order. An empty request alone is not enough to give a sample up: a tenant's limit takes those, and refuses every sample.
- Past 10,000 lone refusals, a series that keeps being refused is tested alone at ever longer intervals, and sent with others of its kind between.
  There each sample is an entry of its own, so Cortex loses nothing.
- If the outbox is full and nothing new can be sent, the export repeats one sample that was taken, to see whether any is.
  Failing that, it offers one real sample from each later half hour, and the oldest held one just before each. These tries come ever more rarely.

## Numbers

In simulated time, from the package's tests:

| Case | Requests before | Now |
|---|---|---|
| 1,000 samples that are too old | under 100, and sound samples among them were lost | about 2,350, in two minutes |
| 6,000 samples that are too old | under 2,000 | about 19,500 |
| 54,000 samples that are too old | not measured | about 34,000 |
| 1,000 series that are refused for good, in their second ten minutes | 80,000 by arithmetic, if the words were unknown | about 3,500 |

So a small refusal costs more than before, about three requests a sample, and a lasting one less. The script for 23.4 passes because
other hosts no longer wait for the search. Its 2,000 samples had cost 4,662 requests 40 s later, against 4,000 before.

## Wrong guesses

- I held that a receiver which finds a backlog too old looks like one that refuses everything, and gave old samples up after five minutes. A model reviewing that
  argument broke it: only the first takes a newer sample. My test had a backlog of 55 minutes, and with five hours it lost over 29,000 of 30,000 sound samples. Age now decides nothing.
- Sixteen walks could each spend the allowance's last refusal, so a lasting refusal cost three times what I had reckoned.
- A refused group of streaks was first tested by its oldest sample. At the end of a time that is too old, that is the one most likely to be bad, and five sound minutes
  went with it. It is now tested by a newest one.
- One seed in 1,500 lost a sample to an outage of 30 ms. The walk had counted on a success from two requests before.

## Left

The loss in streaks is a choice of requests over samples, and the manual states it. Beyond that:

- The first sample that is taken from ahead puts up to half an hour of its series out of order. A receiver that is mended between that offer and the one before it
  moves its clock ahead of the backlog.
- A receiver that insists on order, refuses all samples while it takes empty requests, and is mended in the middle of a walk, loses the beginning of the
  series that are being walked. That looks just like a series whose beginning is too old.
- A receiver that refuses empty requests looks like a wrong address until it has taken a sample. If all that is held is bad, the export waits and warns.
- Cortex without a window for samples out of order refuses the search's repeats. Nothing is lost, but the logged count includes them.

**Tests.** `TestOnlyASampleThatWasRefusedAloneAmongTakenOnesIsGivenUp` draws receivers by what they keep, their order, their bad samples and an outage
at a random request. 1,500 seeds were run once. Two older tests demanded that old samples be dropped in few requests, which is the guess that lost data, and now allow four a sample.
