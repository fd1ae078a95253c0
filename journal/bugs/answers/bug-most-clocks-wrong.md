# `as_of` is off if most clocks are wrong alike

**Known from** reading the engine's clock. **No fix is possible.**

**How it shows.** `as_of` is a time on the median of the controller's clock, the aggregators' and the engine's. If most of those are 5 minutes ahead, an answer claims writes that have yet to be made.
If they are behind, the claim is true but too weak, and requests for the present go to raw.

**Why.** A node learns the time only from clocks. Take two runs with the same messages and the same readings of every clock, and let true time in the second be 5 minutes earlier. Nothing that a node sees differs, so it gives the same `as_of` in both.
The promised interface wants `as_of` no later than the truth, and at most `max_lag` before it. No value does both in both runs. So Terrace would have to refuse in both, or be wrong in one:

| The first run | The second | Refusing in both would mean |
|---|---|---|
| All clocks are right | All are 5 minutes ahead | No answer, ever |
| One clock is 5 minutes behind | That one is right, and all others are ahead | One wrong clock stops the cluster, though it is promised to cost no answer |

**Steps.** A node does see its wall clock jump against its monotonic one, so a majority that jumps together could be ignored. But that looks the same as a majority that was wrong from its start and has just been set right.
Ignoring it would keep such a cluster wrong after its clocks were mended.

**Other witnesses.** The earliest clock in place of the median is wrong in the first run of the second row. A request's `time` may be any past or future moment, and senders' timestamps may be hours old, so neither says when it is now.
Agents' clocks would make the majority larger, and leave the argument as it is.

**Test.** `TestTheClockIsRightThoughMostAreAhead` in `internal/role/engine`, marked as expected to fail.
