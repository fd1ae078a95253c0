# A slow group stretched `for` (11.4)

**Found by** a model testing the rebuilt ruler.

**How it showed.** In a group at 15 s that took over 100 s, `for: 75s` was still pending after 255 s.

**Cause.** A break of a minute in a rule's evaluations does not count towards `for`. The group's own running time passed for such a break.

**Fix.** The time that the last evaluation took counts, unless rules have had to wait for the store since it began.

**Test.** `TestTheTimeThatAGroupTakesCountsTowardsFor`.

**Cost.** None.
