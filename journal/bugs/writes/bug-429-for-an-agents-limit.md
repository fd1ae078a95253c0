# An agent's own limit on sources answered 429

**Found by** reading. Prometheus drops what gets a 429, and the promised interface allows one only for the raw store's limit on series.

**Cause.** The refusal was worded to pass for the store's. The limit also went by the heap, so a query's garbage could set it off.

**Fix.** Sources are counted, against a quarter of the ceiling, and the refusal is a 503.

**Test.** `TestNewSourcesCannotPassAnAgentsCeiling` in `test/budgets`.

**Cost.** A sender that floods an agent with sources now holds up its own other series until an operator acts.
