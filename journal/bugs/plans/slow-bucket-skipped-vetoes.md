# On a slow bucket, agents could not veto a plan

A model fixing the store found it. At 5 s for each request, an install noted that an aggregator could not be asked, and went on.

**Cause.** The controller gave an aggregator 5 s, in which that must also read its logs' heads.

**Fix.** That time grows with the bucket's pace, like the other limits on calls that reach the store.

**Test.** `TestAgentsMayVetoAPlanOnASlowBucket`.

**Cost.** On a slow bucket, an install waits longer for an aggregator that is silent.
