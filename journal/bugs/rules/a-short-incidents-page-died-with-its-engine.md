# A short incident's page died with its engine (32.33, open)

**Found by** a model that ran 24 seeds of `TestNoPageIsLostOrFalseUnderFaultsInPairs`, of which CI runs 8. It has not been shown on real processes.

**How it showed.** Seeds 20 and 21 lost a page in 3 and 4 of 25 runs at commit b22c6828. After the fix of 32.31 they did in 3 and 0 of 25, and both in one other run.
In seed 20 an alert fired for one evaluation, and its engine died. The first notice of it was the resolve, after the restart.

**Cause,** by reading. An alert is stored before it is sent. The next engine sends a restored alert only if its first evaluation still finds it, and otherwise only resolves it.

**No fix was tried.** That engine cannot tell whether the page arrived. To show each such alert again for its true length would delay resolves after every takeover.
A record on disk of what Alertmanager has taken would tell them apart.

**Test.** `TestAShortIncidentWhosePageDiesWithItsEnginePagesAfterARestart` is marked as expected to fail.
