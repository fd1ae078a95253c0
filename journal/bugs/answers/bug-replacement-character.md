# U+FFFD in a matcher stalled a rollout, and in a host's name stopped a sender on Cortex

**Found by** the independent check of clients.

**How it showed.** A plan with `path!~".*\ufffd.*"` was admitted and never became ready, and look-ups with that matcher got a 503.
On Cortex, a series whose `host` had that character got its whole request a 503 for ever, since the look-up before its claim failed.

**Cause.** Terrace prints PromQL for other nodes and for the store to parse. Go's quoting leaves U+FFFD as it is, and Prometheus's lexer takes it for a broken character.

**Fix.** `dialect.Text` escapes it. It prints a summary's input, the part of one that an agent gives to the Prometheus engine, a look-up's matchers, and the queries that the importer rewrites.
A plan that has stalled this way needs `terrace plan install --rebuild`.

**Test.** `TestTheReplacementCharacterIsPlannedAndLookedUp` in `test/cluster` fails without any one of the first three. The importer's two uses have no test. The finder's script for Cortex holds.

**Cost.** None was measured. Other inputs print as before.
