# An agent's key gave a healthy store a gap (bug 6.10)

A model testing access found it. One call with an agent's certificate and the flag `Replaces` gave a log a gap over all its history. Engines then refused queries.

**Cause.** Calls and reads acted on the flag for any caller. Unlike a position, it has no signature.

**Fix.** The store ignores the flag from agents and aggregators. Engines and controllers call every log, so a true replacement still gets its gaps. Refusing such calls was rejected, since the manual gives every node `--replace-store`.

**Test.** `TestOnlyTheCoreCanSayThatAStoreReplacesAnother` fails without the fix.

**Cost.** With certificates, a replacing store has no gap until an engine or a controller with the flag has called it.
