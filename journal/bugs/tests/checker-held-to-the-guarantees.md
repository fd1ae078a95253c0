# The history checker and the soak, held to the guarantees (8.2 to 8.4)

A model reading the tests listed what the checker excuses. It now also demands that:

- graphs go on while only the store is away, and engines that reach the store refuse nothing;
- a planned or drawn request ends within 25 s, and a write to a running node gets a reply;
- second values are refused at any age, and not only after 65 s;
- a pair shows each scrape once, a rule loses at most one evaluation for each move, and its alert keeps firing;
- `sources_silent` is not too high (a raw answer's may be 2 minutes old, for open bug 3.13), and no answer is from a generation that retired over a minute ago (8.8);
- the default `clear-gap` ends a gap, and requests that are not for drawing are refused until it is mended.

None of these new checks has been seen to fail on a planted bug. All refusals during a restore are still excused.

The first of them then failed once in CI, in its third run there. While the bucket stalled, four graphs of a quantile near zero were refused, with bounds such as 3.35% for a target of 1%.
The contract sends such points to raw, and refuses what can be served neither way, so the check demanded too much. It now excuses a bound that misses its target or leaves a result open. The guarantee stands, and the refusal is open bug 21.1.
The contract also promises such a graph its steps, so it conflicts with itself here. A second model found that no whole answer could conform.
Before, it excused every refusal in an outage. Drawing the graph without those points would be kinder, and was not built.

## A third of the checker

Seed 586618 ran on d1da45eb for 40 minutes, five clusters at a time, on a shared machine. That was 204 faults, with all but the last demand.
It had 217,082 right answers and no wrong one without a gap's warning, and read back 15,041,954 samples with none lost.
Two of 22 clusters failed, because `clear-gap` waited for an agent that an earlier fault had destroyed. That is as promised, so the checker now
gives those agents up by name, as an admin must.

## The soak

Seed 4817 ran on d1da45eb for 62 minutes, with the raw node's default memory again. It **failed.** It lost none of 41,182,629 samples, and had 39,115 right answers.

| Measure | Thirds of the run | Limit | |
|---|---|---|---|
| The raw node's memory, MiB | 201, 237, 304 | 336 | passes |
| The memory of a pair's agent | 19.4, 21.6, 26.0 | 25.8 | fails, untraced |
| An aggregator's goroutines | 262, 249, 301 | 279 | fails, untraced |
| Its open files | 156, 153, 180 | 173 | fails, untraced |

The last quarter of the run shared the machine with CI, at a load of over 100. That may explain the connections, and was not checked.

It also failed on a pair's rate of 19.767 for 20, twice for one time. That is exactly 296.5/300, which PromQL gives if a window's first sample is 6 s after its start.
A change to the replica that scrapes a second later makes such a step, unless it shows a scrape twice. So the test was wrong. It now accepts that value only
if the shown samples have that step at that place. The cause was inferred from the number, and a second model confirmed the reasoning. The changed test has not been run.

## Half of the checker

Seed 60173 ran on eb7f89a4 for 55 minutes, six clusters at a time, on a busy machine. That was 301 faults, on folders and buckets.
It had 351,809 right answers and no wrong one without a gap's warning, and read back 24,452,833 samples with none lost.
One of 36 clusters **failed.** While the store was down for over a minute, two graphs of a quantile near zero were refused. An earlier answer shows that a point in their range missed its bound, so this seems to be 21.1.
The refusal names only the summary's age, so the checker does not excuse it. It was left so.

The checker has since gained a steady delay of 1.5 s for each request to the bucket. That fault passed in one run by itself.

## The soak again

Seed 20851 ran on 0fd8a9b5 for 62 minutes. It **failed.** It lost none of 40,175,650 samples, and had no wrong answer.
After 37 minutes it was confined to two cores, to make room for CI. That was a mistake: from that minute on raw queries were refused as overloaded, and 23 measures did not level off.
No answer had broken a promise before then. The run says nothing about 6.7.
