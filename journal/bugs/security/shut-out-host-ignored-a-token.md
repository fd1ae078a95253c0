# A host that was shut out ignored a valid token (bug 36.11)

A model that tested the guards found it. The token that had enrolled a host was revoked, and the host was given a standing one. It answered 503 until its certificate ended.

**Cause.** An agent took no token that was older than its own, so that a forgotten file could not undo a change of its sources.

**Fix.** It takes any once a raw node refuses its renewal. Raw nodes now keep an older token from widening it.

**Test.** `TestAnAgentThatIsShutOutTriesAnOlderToken`.
