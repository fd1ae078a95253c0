# Measuring what a merged pane will weigh

## Problem

The byte formulas assumed how full a cell is. Against the meter, an engine's history was predicted 24% too high for
quantiles, 83% for pooled quantiles and about 3.3 times for Increase. With 1,000 hosts a native histogram panel was sent
to raw while its engine held 268 MiB. The test had been loosened to let the pooled figure pass.

An agent cannot just report its cell sizes. It has a few values in a group, and the fleet's cell is the union of
thousands of those.

## Options

| Option | Result |
|---|---|
| Assume a narrower spread | Right for one data set. The test's values span from 1% to a factor of 10^10. |
| Send real panes and merge them | Exact, but measuring 250,000 groups would need the room that is in question. Not built. |
| A HyperLogLog with an item for each byte of each cell (93c1695) | Fixed size, merges like the cells do |

The item is the group, the time, the piece (a bucket or a term) and the byte's place in it. Two agents that share a
bucket hash the same items, so the estimate is the merged pane's length. It needs no model of skew between groups.

## What went wrong

- Roll-ups were taken to be as large as the two minutes measured, which was 25% low for groups of few series.
  Extrapolating by an occupancy model was then 33% high, because the measured span was one pane longer than the model
  was told. Near one bin a value, that small error makes the spread look infinite. With the span right it is 15% high.
- Aggregators were up to 42% low: the merger's memo of key lists was in the meter and not in the formula.
- The worst shard was taken to be its agents times the worst agent. It is now measured.
- A summary too large to hold was measured in 32 parts, after two failed tries. On a loaded machine the next plan was no
  better than the last, most likely because that missed its deadline. The builder is now sized and emptied as it fills,
  in one scan (9e48302).

The history of a top-k is still a ceiling, 32 to 109% high. Its size is how often the fleet's leaders change, which no
agent sees.
