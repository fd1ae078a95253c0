# Sums on a tie

## The problem

One public dashboard has `round(sum(...), 0.01)`, and in some runs it gave 62.62 from summaries and 62.63 from raw. The unrounded
sums agreed. The true sum lay on the tie, and adding it tier by tier moved its last digit.

## Options

1. **Go to raw when a sum is near a jump.** The sum alone does not say whether it was rounded on the way: 1 may be 1 + 0, or
   0.3 + 0.7. So `sum(up) == 3`, `sum(x) > 0` at zero and `ceil` of any whole sum would be raw at every step, and on a large fleet raw
   is slow or refused. A flag for "was rounded" on each group would spare those, at the price of a new pane format. What raw then
   returns is no truer, since its terms, such as rates, are rounded too. Not built.
2. **Carry the compensation of each sum through the tiers.** That would match Prometheus's compensated sum nearly always. It doubles
   the bytes of every fractional sum, on the wire and, for reads that regroup, in engines. It still misses an `increase` served from a
   `rate`, and a long window served from a memo. Not built.
3. **Keep the tolerance on the sum**, where the definition of exact puts it, and say which operators can magnify it. Chosen.

`TestASumOnATieIsThatOfSummingByHostFirst` pins the example that the docs give.
