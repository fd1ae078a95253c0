# A gap's warning came late, or ended early

Three ways in which an answer could have a hole and no warning. Each now has a test that failed first.

## A block is given up between two rounds

`repair-block` keeps every position, so only a head shows its gap. An engine read the heads again after pulls of history, and after live pulls that had failed before.
The reasoning was that live panes read what the ones before them did, and so fail while a block is damaged. That is false if the damage and the repair both fall between two pulls,
or if an agent served the earlier panes and a stand-in the next. A query on agents had the same flaw: it knew only the heads that it began with.

| Option | Result |
|---|---|
| Read the heads after every pull, and after a query's last call | **Chosen.** It deletes the special case. It costs one call to each log, and a live pane that is under way when a log's owner dies waits for the takeover. |
| Carry gaps with panes through agents, caches, mergers and archives | Not built. It needs no call, but five more places must never drop them. |
| Have the repair wait, after its gap, for longer than a pull may last | Not built. A paused engine outlasts any wait. |

## `clear-gap` before an idle agent has looked

| Option | Result |
|---|---|
| Wait for each agent that the log knows | Not built. A restored or replaced store has never met the newest agents, and in a large fleet some agent is always dead. |
| Refuse a gap that is under 2 minutes old | Not built. `terrace restore` dates the gap, and the store may start an hour later. An admin may also have started the agents only just now. |
| Wait until the store has answered for 2 minutes and taken no sample back | **Chosen.** It counts answered polls, and so needs no clock and no state in the store. The command always takes 2 minutes. |

An agent that is down, or whose mending is refused for all that time, is not waited for. The command lists its sources as having sent nothing.
