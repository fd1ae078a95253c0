# After an outage, one answer counted hosts that had long caught up

**Found by** the history checker, with seed 60173.

**How it showed.** Three seconds after a ring's repair, an answer had `sources_behind` 9, where 1 to 4 was right. An earlier run had 12 for at most 11.

**Cause.** The engine had read another engine's panes, and counted by its own last round before their `as_of`. The two engines' rounds begin some milliseconds apart.
When the holder's was first, the asker went back by a whole round, which here was from the middle of the outage, a minute before.

**Fix.** Each engine whose panes were read counts for them, by the round that they are from. `engine/behind` asks it. If that call fails, or the holder runs an earlier release,
the asker counts as before, which can be too high.

**Test.** `TestSourcesBehindAreCountedByTheEngineWhosePanesWereRead`.

**Cost.** One more call for a query that reads another engine's panes. Most are forwarded whole, and pay nothing.
