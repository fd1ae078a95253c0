# Room for a log

If the last raw node took every log, it would die too. And a node that fills itself must be able to empty itself.

## The budget

Logs first had half of the ceiling. With 256 MiB and a day of history from 8 hosts, that stopped a node for good: the logs took about 120 MiB, a cut asked for 79 MiB and more,
and was refused at every try, also after a restart. Only a cut frees memory. The guess had been that a build's memory follows its size, but much of it is fixed buffers.

Logs now have half of what is left after 128 MiB for each build. The same 84 million samples load through 8 to 11 kills.

## Which logs to take

| Rule | Fault |
|---|---|
| The bytes that a log holds now | It ignores the limit on series. A node that took a log past that would drop new series of all its logs. |
| Its bytes or its series, whichever need more, with 15% of slack | A new owner cuts the log before its writers are back. It then looks empty, and one node took all 8. |
| The same, and for 5 minutes no less than at the takeover | Writes may use up the slack. A node at its limit on series then declined its own last logs after a restart. |
| The same, but a node takes its own logs back without slack | Chosen. |

A log for which nobody has room stays down. Its writes get 503 and wait at their senders, where a node that overfilled itself would answer 400 and lose them.
