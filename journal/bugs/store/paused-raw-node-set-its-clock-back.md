# A paused raw node set its clock back (21.20)

**Found by** a model checking a record of requests. For some seconds after a pause of 70 s, a raw node evaluated queries without a time about 50 s back. No clock was wrong.

**Cause.** [The fix of 17.7](a-raw-nodes-clock-alone-decided.md) let callers' clocks overrule the node's. The calls that had waited in its sockets all stated old times.

**Fix and test.** Those of [20.12](callers-clocks-set-a-raw-nodes-time.md): such a query goes by the node's own clock. In the same scene, none of 409 answers was then for a past time.

**Left.** For those seconds its `as_of` can still be older than it need be. That is true, since the answer has every write before it.
