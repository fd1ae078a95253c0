# Choosing by series for slow HA pairs: built, and not taken

**Problem.** [The election for slow targets](slow-pairs-and-holes.md) has had three patches, and still miscounts now and then. The aim was to replace it with one small rule.
The bar was that no kind of wrong point becomes more common. No variant met it, so the code is unchanged.

## The root cause

A beat says that a replica sampled a target, and not for which scrape or rule group. With several slow groups, a replica's beats are a mix of schedules, and its pauses have no usual length.
Every rule that tells a pause from a death by beats alone is then an estimate. A series does know its own interval, but one series knows nothing of the target's other series.

## What was built

It replaced `pace.go` and the count of rounds.

1. A replica is slow if over two thirds of its last hour lie in pauses of over 61 s, or it had three of those. One regular interval of up to 5 minutes is not slow.
2. A slow replica's beats win no vote while a better replica has any beat in the last hour.
3. Such a sample is shown only if no better copy of its series has a sample since its own last one.
4. For other targets, a silence is a break only past one and a half times the fourth longest pause of the hour, up to 90 s.

| Variant | What it adds |
|---|---|
| A | Nothing. Its test for a regular interval ignored the two shortest pauses. |
| B | A strict test for that. Rule 3 also needs the better replica to have had no beat at all meanwhile, or the usual rules for filling in to agree. |
| C | A series' first sample is shown once the better replica has outlasted this one's longest pause. A replica with many breaks does not come of age, as today. |

[slow-pairs-by-series.patch](slow-pairs-by-series.patch) has variant C and the measuring tests, against c3bf5b47. It is a prototype: `reign.go` was only made to compile, and the tests of purity in `test/system/pairs` were not run.

## Counts

The healthy column is of 12,000 random targets with 2 to 16 groups. The deaths are of 2,400 targets with 14,278 series.
Replicas' times differ, so one sample more or fewer at a death is no fault.

| | Healthy targets miscounted | Series with two or three too few at a death | With two or three too many |
|---|---|---|---|
| Today | 5 | 179 | 2 |
| Today without the rule of pace | 2,508 | | |
| A | 155 | | |
| B | 10 | | |
| C | 9 | 27 | 0 |

## Wrong points

These are 400 mixes of faults in `test/system/pairs`, on seeds from 0. The oracle's own worlds have intervals of 5 to 60 s. The slow ones are the same faults at 80 to 300 s.

| Worlds | Rule | False resets | Torn | Doubled | Failed joins | Gaps |
|---|---|---|---|---|---|---|
| Usual | Today | 5,114 | 635 | 12,379 | 3,254 | 19,244 |
| | Without pace | 5,114 | 635 | 12,563 | 3,267 | 18,952 |
| | A | 5,114 | 635 | 13,445 | 3,348 | 18,957 |
| | B | 5,114 | 635 | 13,205 | 3,288 | 18,957 |
| | C | 5,114 | 635 | 13,259 | 3,339 | 18,943 |
| Slow | Today | 7,163 | 426 | 14,085 | 5,027 | 34,804 |
| | Without pace | 7,162 | 576 | 15,897 | 4,721 | 36,603 |
| | A | 7,111 | 551 | 26,284 | 5,057 | 41,367 |
| | B | 6,795 | 501 | 14,960 | 4,205 | 52,136 |
| | C | 6,795 | 480 | 24,006 | 7,863 | 33,636 |

All failed on the seeds that they were tuned on, so none was run on new ones.

## Why it fails

- **A series with one sample has no interval.** At slow intervals a label that changes makes many of those. Hiding them gave half as many gaps again (B), and showing them 70% more doubles (C).
  Only the target can say whether its leader is alive, so the estimate comes back.
- **Which targets are slow is an estimate too.** Healthy targets miscounted no less often. Those cases were not traced, and nor was the rise of 7% in the usual worlds' doubles.
- **Every pair pays.** Rule 3 reads 73 minutes of each copy, not 12. In `BenchmarkReplicas`, which has only 40 minutes to read, a pair took 184, 169 and 155 ms, against 131, 121 and 118, run alternately.

A beat for each group would remove the cause. Senders do not name their groups, so the log's owner would have to derive them from each series' spacing. That is a new format, with state in the write path, and was not built.

## Intervals of over an hour

No rule with a reach of an hour can mend these: a daily pair then stores what two replicas that fail in turn do. A reach of a day would have every read of a pair fetch about 16 times the beats,
and every late write touch a day of panes. A weekly rule would still count twice. That was argued, and not built.

## What the measuring corrected

- **The known issue was worded too narrowly.** It needs neither four groups nor intervals without a common round. Of 20,000 targets with two or three groups, 9 miscounted, one at 46 and 48 minutes.
  So did one at 90 s, 90 s, 15 and 30 minutes. With a group of 15 s among them, 1 of 6,000 did. A death can cost three samples, not two.
- **"Two too many at a death" was nearly all staleness markers,** which the tests count as samples. With markers 505 of the 14,278 series had two or more too many, and without them 2.
  Today's counts of healthy targets are the same either way.
