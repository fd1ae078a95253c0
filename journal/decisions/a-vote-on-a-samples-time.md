# A vote on a sample's time (17.7, 29.2)

**Problem.** A raw node whose clock was an hour ahead stored samples from as far in the future. [An earlier fix](../bugs/store/a-raw-nodes-clock-alone-decided.md)
let its callers overrule it, and then gave good samples a 400 when the callers were the wrong ones. A 503 is right whichever side is wrong.

| Second opinion | Outcome |
|---|---|
| The agent's clock | One slow agent would stop a right sender. |
| The agent's, or else those of all engines | Built first. The review broke it: one wrong machine has a raw node, an agent and a sender. |
| The median of distinct callers and the node itself, where the writer decides a tie | Chosen |

A vote had been thought impossible without certificates. Each client now sends a random number. With certificates a key has one vote, whatever it sends.

The same table mends 29.2. A call that had waited in a paused node's socket passed for a slow clock, and aged that node's `as_of` by 79 s in a tester's run.
A delay never makes a clock seem fast, so each caller counts with the fastest of its recent readings.

**The price.** If most callers are over 10 minutes behind, writes get 503. A tally sorts all callers, so it is reused for 10 ms for each hundred of them. Its cost was not measured.

**Tests.** `clock_test.go` in `internal/role/store`.
