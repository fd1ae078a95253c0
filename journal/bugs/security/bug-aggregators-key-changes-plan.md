# An aggregator's key changed the plan, through an engine

**Found by** the independent check of the guards.

**How it showed.** An aggregator advertised `https://CONTROLLER/peer/v1/controller/planning/install?`. Within seconds there were four new generations, of an empty plan.

**Cause.** A method's name was appended to a URL that the node chose, so a `?` made it a query. The engine's connection to the controller was pooled by address, and the callee's certificate was checked only once the reply had come. The body decoded as a request to install nothing.

**Fix.** A peer's URL may have no query or fragment, both when it is registered and when it is called. And a request's body is withheld unless the connection that it got has the callee's certificate. Either alone stops this.

**Not chosen.** A pool for each callee would give the leader 40,000 pools. A pool for each role would put pings, which have no role, on another connection than the calls that they watch. Cancelling the context once the connection is known races with HTTP/1's write.

**Tests.** `TestARequestIsNotSentOverAnotherCalleesConnection` and `TestANodesAddressCannotNameAMethod`. The script that showed it leaves the generations as they were.

**Cost.** None that was measured.
