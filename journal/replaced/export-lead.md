# An export that goes ahead of refused samples

Replaced by [An export passes no held sample](../replaced/an-export-passes-no-held-sample.md). This patch narrowed the second of
[the export's two losses](../measurements/review-of-changed-tests-and-limits.md#the-exports-two-losses). It was never merged, and its code is in commit 67e31907.

## Causes

1. The export goes ahead of samples that were refused alone, and sends new series there without offering the old ones again.
2. Once the receiver is mended, the search walks one series through all its held hours. That makes the other series too old.
3. A walk that is under way at the mend has its next sample taken, which puts the earlier ones out of order.

The patch is for the first two. The search gets a horizon, 35 minutes after the oldest held sample that may yet be taken. Before a stretch passes refused
samples, the export pauses for 5 s and offers the first of each such series again, in the order of time. It adds no repeat of a taken sample.

## Numbers

The backlog is 5 hours of 100 series. The receiver insists on order, takes empty requests, and refuses every sample for a while.

| Refusals for | Lost without the patch | With its first version |
|---|---|---|
| 7 s, 40 s, 130 min | 2,724, 4,199, 10,921 | 0 |
| 1 s, 2 s, 3 s, 45 s | not measured | 139, 464, 240, 220 |
| 16 other lengths, from 5 to 300 s | not measured | 0 |

So 7 s and 40 s pass partly by luck: they end while no walk is under way. That sweep was not repeated on the final version.
The final version passes the package's short tests, with 7 s and 40 s, and 265 seeds of the existing test over random receivers.
A new seeded test draws only this kind of receiver. It passed 262 seeds, but 27 of them only by excusing the first two losses below.

## Left

- A mend in the middle of a walk loses the beginnings of the series being walked. If the walk is over an hour ahead, it can lose far more. The patch has a marked test.
- If a series' first held sample is bad, its refusal hides the mend. Sound samples behind it that the outage refused can then be lost.
- Each stretch that passes refused samples costs 5 s, and a request for each refused series.

The first looks like a backlog whose beginning is too old: both refuse the oldest sample and take empty requests, and only a later sample tells them apart.
The mend can fall just before that one is offered. A repeat of a known sample does not settle it, since there may be none, or it may be too old as well.
This argument, and the new test's two excuses, need a reviewer. The second loss is a choice: to offer every refused sample again costs requests
that grow with the square of the backlog, and makes the first loss likelier.

## Wrong guesses

- I first offered all series' first samples at once. One from an hour ahead was taken first, and made the others too old.
- I first kept one ticket for all refused series. A series beyond the horizon then stalled the search, which repeated a sample.
