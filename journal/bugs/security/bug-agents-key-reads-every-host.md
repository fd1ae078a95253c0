# An agent's key read every host's samples

**Found by** the review of the design, and seen by the independent check of the guards.

**How it showed.** With one agent's certificate, `/api/v1/query?query=salary` at the embedded store's peer port returned another host's series.

**Cause.** The store let every node read everything. An agent's key lies on a monitored host, which is the least trusted machine.

**Fix.** The store's query API is closed to agents. Remote Read shows an agent only the sources on which the catalog lists a claim of it, which the store asks a controller for.

| An agent reads | Now |
|---|---|
| Markers | As before |
| Whether a source has samples, before it claims it | It gets one series without labels, or none. |
| A source, to refill or as its deputy | It has the claim. |
| Series of a replica group, as when it takes one over | It claims their sources first. One of an earlier release does not, so while it has a lease it reads as before. The catalog remembers that an agent has been upgraded, so a thief cannot pose as an old one. |

A selector that names an unclaimed source fails. Leaving the series out would let an agent whose catalog was restored take an empty copy for a whole one.
Series that a selector only happens to match are left out, since agents look up series with wider selectors.

**A regression**, found by the independent check of this fix: the store first asked only when a read found a series. A healthy pair's reads find none, so with the controllers down its backlog got 503s.
The store now also asks when an agent writes a source that it does not know of. `TestAPairsAgentReadsWhileTheControllersAreDown` shows it.

**What remains: the key can claim any source, and then read it.** That leaves a record in the catalog, and makes a live host a shared source. It cannot be closed under the promised interface,
by which series may be sent to any agent: a thief's claim is, byte for byte, that of an agent to which a sender has just moved. Of these narrower rules, only the first was built.

| Rule | Why not |
|---|---|
| Only a source's owner or deputy reads | An HA pair's agent must read a source that another agent writes too, such as a host with its own agent. In the test below its write was refused until the other agent, which was idle, had a deputy: the test took 171 s. With a busy one that would be for good. And a thief still becomes the deputy of any host that is silent for 2 minutes. |
| A lease gives the right to read | A thief takes a lease as easily, and that shows nowhere. |
| A list of sources in each certificate | That closes it, and is a new feature which changes the promised interface. |

**Tests.** `TestAnAgentsKeyReadsNoOtherHost`, which failed before. `TestAnAgentsKeyClaimsNoOtherHost` shows what remains.

**Cost.** The store must reach the controllers. An agent's first read of samples, and one in each 10 minutes, waits for a call. After the store restarts, and until a controller
answers, agents cannot refill, and an HA pair's agent that needs to read answers 503.
