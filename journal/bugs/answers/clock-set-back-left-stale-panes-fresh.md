# A clock that was set right left stale panes fresh (17.8)

A model checking a record of requests found it, with clock-set-right-leaves-stale-panes-fresh.py. Most clocks were 200 s ahead for 25 s.
For as long afterwards, answers from summaries lacked writes that were acknowledged before their `as_of`.

**Cause.** A vote set the engine's clock back, and left all that it had stamped. The panes that had been pulled ahead of their time became stale with an `as_of` in the future.

**Fix.** A vote that sets the clock back moves every `as_of` with it, under one lock: those of the round, stale panes, fetches, censuses and gaps.
Panes whose time has not come are dropped. A step forward moves nothing, since an older `as_of` is still true.
A checkpoint's stamps cannot be moved so. They are ignored if they are in the future, and forgotten when the first round ends.

**Test.** `TestAStalePaneDoesNotPassForFreshOnceTheClockIsSetRight`.

**Cost.** A stamp from before the clock went wrong goes back too, so its pane may be passed over until it is pulled again.
While most clocks are wrong, `as_of` is still off.
