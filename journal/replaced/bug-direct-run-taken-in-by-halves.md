**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Summaries had a host's direct writes, and then lacked some again

**Found by** the history checker on Cortex, with seed 77411, in `a known host turns straight to the store`.

**How it showed.** The host had sent five minutes straight to the store. 76 s later a total from summaries agreed with raw on every engine. 43 later answers were wrong by a little, with error 0.
The controller's audit took the source in 16 s after that, well within the 5 minutes that are promised.

**Cause.** By reading, and from those times: the agent's own count found the writes first, and copied and marked only the span that it had counted. A stand-in built the marked panes meanwhile, from all that the store had.
Later panes came from the agent's copy, which lacked the start of the run. At fleet size the audit would have come hours later.

**Fix.** An agent that finds such writes counts on backwards, a quarter of an hour at a time, until the counts agree. It takes in all from there up to now.

**Test.** `TestAnAgentTakesInAWholeRunOfDirectWrites`.

**Cost.** One more count of 15 minutes for each find, and a longer refill.
