# Making the simulation replay

## The problem

The protocol is ordinary Go: goroutines, timers, `select`. A simulation of it is only worth much if a failing seed
fails again.

## Options

1. **Write the protocol as state machines** that a driver steps. Exact, but every role would be written twice over, as
   a machine and as its driver, and the driver would go untested. Not built.
2. **`testing/synctest` and a network whose dice are a hash** of the seed, the two ends, the message and the simulated
   time, so that no fate depends on which goroutine ran first. Built. The guess was that unique nanosecond delivery times
   would leave nothing to chance. It was wrong: 8 of 10 seeds parted from their second run, after 64 to 4,067 calls.
   The causes were inside one node: a `select` with two ready cases, and two goroutines woken at one instant.
3. **The same, on a runtime with its chance removed.** `go test -overlay` replaces five lines of Go's runtime for this
   build: the order of `select`, timer ties, map seeds, and two kinds of preemption. With one processor and the collector
   off during a seed, 30 of 30 seeds repeated every call to the nanosecond. Chosen. Ties in `select` follow a hash of the
   simulated time, so they still vary between seeds.

Timer ties were at first left to the heap. Later one seed in a hundred stopped repeating, at two pings that an engine sent at one instant.
The likely cause is that a context cancels its children in the order of their addresses, which shapes the heap. With ties going to the timer
that was set first, 200 seeds repeated, twice over, that one included.

The cost of 3 is that a new Go release can move those lines. The build then fails and names the edit.

## What a sum can tell

Within a minute, each sample of a service has its own power of four as its value. One `sum_over_time` then spells out
which samples the answer holds and whether any is doubled, so the checker needs no second PromQL engine and no intervals.

## Does it find anything?

The first 400 seeds passed, which proves little. Eight bugs are therefore planted through the same overlay, each of
which shows only under some fault, and each must produce a wrong answer, not just a stall. All eight are caught within
300 seeds.

## What it missed

The checker at first allowed an engine whose clock had stepped to state `as_of` wrongly by as much. That allowance hid two
real faults. A run on real machines found the first: for one round after a step, `as_of` was five minutes in the future.
With the allowance cut to one second, 3 of 600 seeds found the second: an engine that started with a wrong clock stated
`as_of` by it in raw answers. An engine now answers nothing until another node, or the raw store, has agreed with its clock.

## What 100,000 seeds found

Some 3,000 seeds and the history checker had passed. The first run of 101,470 failed 36, so CI's 500 would have shown one about once in six runs.

| Seeds | Symptom | Cause |
|---|---|---|
| 10 | Acknowledged samples were missing from summaries, for good. | An aggregator learned a position from a marker in the raw store, before the agent had published it. Asked for older changes, it then went to the agent, and passed on that shorter answer with the newer position. An answer must now reach the position, or the markers are read. |
| 14 | A refusal after all faults had ended. | An engine held a peer to be silent until a call made it ping, and that call failed. Silence is now forgotten after 25 s. |
| 10 | A raw answer's `as_of` was 1 to 25 s in the future. | A slow reply agrees with a wide range of clocks, and so confirmed a wrong one. Only prompt replies count now. |
| 1 | The same, by 225 s. | A query read the clock, waited, and passed the check after the clock was corrected. The check now comes first. |
| 1 | `as_of` was 0.8 s too late. | A forwarded answer was stated by its holder's clock. The first guess was the path that reads a peer's panes, which had the same fault but was not the one taken. Both now translate. |

The first is the only wrong value that the protocol has been seen to give. Reading the code for a while did not find it. Logging each
cursor in one replayed seed did, at once.

A seed is no regression test: any change of timing makes it tell another story. Each of the five is now a script, and its bug is
planted again to show that the script still bites. That check paid at once. The first script for the lost samples passed with the
bug in place: it held the raw store's reply for 20 s, so the agent tried again, and its second marker repaired the panes. The
fault needs a reply that is late by less than the agent's time-out.
