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

## The head

The TSDB takes a sample in order only within an hour of its newest, and at all only within 56 hours. After a step of 2 hours that outlasted the hold,
every live sample was late for an hour. After a step of days they would all have been refused as too old.

| Option | Outcome |
|---|---|
| Markers in a store of their own | A new format, and an agent's scrapes carry the wrong time too. Not built. |
| A longer range for the head's chunks | It also sets the size of blocks, and would keep a load of history in memory. Not built. |
| Set the head's newest time back | Each later marker of those writers moves it again. Not built. |
| Give each transaction its two limits, from a clock that follows a step forward only after an hour, and cut blocks by that clock | Chosen. The limits are private fields, set by reflection, and only while the head is ahead. |

The lower limit must never fall, even over a restart. A series can have a late sample after its newest in-order one, and the TSDB would take a second value for that time.
So a store that starts during the step still takes live samples as late ones for a while. That is slower, and no longer shows in answers.

## On Cortex, after the hold

An agent on a Cortex machine, whose clock was ahead for longer than the hold, still stopped until that time came. No longer hold can cure that, and nor can an empty disk.
Letting positions differ from their markers' timestamps would change the format for every reader. So the agent takes a new member name, which has a marker series of its own,
by the path that a moved disk takes. It costs a restart, two minutes of a stand-in, and a refill.

- It asks for the name before it exits. The other way round, a controller that is down would hold up writes that time alone would have freed.
- Its own clock or the samples must agree with the store's. Otherwise a Cortex machine whose clock is behind would rename every agent that uses it.
- The first version looked in the store for the marker from the future. It passed against a store in memory, and failed on Cortex, which cuts every read off 10 minutes ahead.
  For the same reason an agent on an empty disk began again at the present, below its readers' cursors, and they heard of none of its late writes. A reader's position now counts too.
- That left a wrong answer until a reader reached the agent and the controller renamed it. The cut-off is a setting, which the shipped file now puts a year ahead. An agent on an empty disk
  then finds its marker, and acknowledges nothing under the old name. The reader's position stays for other stores.
  We expected that path to lose the writes before the last 1,024 markers, which the agent no longer remembers. A test showed that the new name marks those too.
- The old name's lease on HA pairs ends at once, since a marker from the future would pass for a renewal.

## Retention

The TSDB deletes the blocks that end a retention before its newest. A clock that is more than that ahead for some hours leaves one block there, and all the real ones would go.
This was found by reading. The wall clock is no second witness, since it is the one that is wrong, and the monotonic clock does not outlast a restart.
So retention counts only the times that blocks cover, which needs no clock. A store that was off keeps older samples for as long, and holds no more data for it.

## What is left

A lone controller on a Cortex machine, whose clock is far ahead for longer than the hold, can still stop until that time comes.
