**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# A clock that is hours ahead

## The problem

A position follows its writer's clock and never falls, and a raw store refuses a marker from over 10 minutes ahead. With one machine's clock
set 2 hours ahead for 9 seconds, every later write got a 503, through restarts and an emptied disk. Two paths lead there.

- The controller commits a position and marks it afterwards. It went by the median of its replicas, which is no help with one replica or one machine.
- If the store shares the machine, it takes the marker. Once the clock is set right, it refuses the next one, which must be later still.
  An agent with an empty disk reads its position back from the store, so that cures nothing.

## Options

| Option | Outcome |
|---|---|
| Bound positions by the store's clock | Kept for the controller. Alone it fails on a shared machine, and every Cortex machine runs an agent. |
| The same, as a plain minimum | Not built. A store whose clock is behind would set the controller's time back, and that time also dates losses and direct writes. The bound only stops a jump forward. |
| Never follow a step | Not built. A machine that wakes from sleep, or boots before its clock is set, would stay wrong. |
| Believe a step once it has lasted 45 s | Kept for agents, controllers and the embedded store. Alone it fails for a longer step, or a process that starts during one. |
| Let writers go on from what the store has taken | Kept in the embedded store, for those two cases. Alone it lets every short step put the TSDB's head and all positions hours ahead, which sends live samples down the path for late ones. Cortex cannot do it. |

45 s is the longest hold that lets writes resume within a minute after a step that was right, since the store answers 503 to samples of the new time meanwhile.
It must not answer 400: a sender would drop them.

## What failed

The agent first believed a step after 45 s whatever it was sent. `TestClockSteps` showed that this only put off the 503 that a fast clock costs, to a moment
when nothing had happened. Now it also wants samples that agree, so an agent whose senders have the right time never follows a wrong clock.

## What is left

Controllers [now hold](bug-clock-ahead-beside-cortex.md) a step against the clocks of most machines of their ring. If those are as far ahead for longer than the hold, as a ring of one on the same machine is,
they and agents can still stop until that time comes. `TestPositionsComeBackAfterAllClocksWereFarAhead` shows it for the controller.
The cure would be a new marker series, which for an agent is a new member name.

## A slow reply passed for a slow clock

One simulated seed in 670 gave an `as_of` 1.8 s before its request. The engine's wall clock had been stepped back, and in one round its only other voice was a controller whose reply had been held up.
Replies of the store and of aggregators vote only if they come within a second, but a controller's had no such rule. Two voices thus said "earlier", and the clock moved by the lesser.
A controller now votes by its last prompt reply. `TestASlowReplyDoesNotTellTheTime` shows it.
