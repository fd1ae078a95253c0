# A join token took the id of a running host (bug 36.5)

A model that tested the guards found it. The token that had enrolled web-1 enrolled a second web-1 beside it, which then wrote its series.

**Cause.** Nothing recorded which ids were in use.

**Fix.** A raw node enrols an id only if no raw node is being called with it, or if the request is signed with that agent's key. A refused agent waits, so a rebuilt host still enrols by itself.

| What counts as in use | Outcome |
|---|---|
| A certificate that has not ended | A rebuilt host would wait for up to 30 days. |
| A call in the last two minutes | So would every agent that lost its folder, for two minutes. |
| Such a call, on a connection that is open or has closed within 5 s | Chosen. An agent that exits frees its id at once. |

A model that tested the fix got the id from a raw node that had just restarted, and knew no callers. For 75 s such a node now takes each agent whose grant it had saved to be calling.

A token for pods is exempt, since the API server vouches for the node's name.

**Test.** `TestATokenDoesNotTakeTheIDOfAHostThatIsStillCalling`.

**Cost.** Each enrolment asks the other raw nodes, and waits up to 3 s for one that is silent. An agent of 0.5.0 signs nothing, so it takes a newer token only once it is upgraded or its certificate is refused.

**Left.** The token still takes the id of a host that is down or restarting, or whose raw node does not answer. So it does of an agent with every source, or on a raw node's empty disk, just after that node starts.
