# A failover and a pair raced their tests

Each failed once in CI. A reviewer who did not write the changes read them, and accepted both.

**`TestAFailoverCostsAtMostOneMoreMerge`** lost all of an engine's pulls for 50 s, and then waited for a repair that was failing over. But an engine whose live panes are 45 s late holds back its repairs.
It failed in 12 of 40 processes. It now loses only the pulls of old panes, and passed in 30 of 30. It no longer covers a failover during a backlog of live panes, and as before it does not assert that a failover happened.

**`TestTwoPrometheusServersCountOnce`** had 599.98 from the store and 600.11 from a summary, for a join, seconds after a replica was killed.
A later write may change a pair's past, and summaries follow within their lag, so the two reads may have straddled one. The test now compares them while the store's answer stands still, and logs each change.
A summary that stays wrong still fails it, but a bug of joins that passes by itself would now be hidden.

So `TestAServedJoinFollowsANewElection` replays those kills with fixed samples, and retries no comparison. A pane that the old test took for settled has a rate of 1.
Then a write of `up` alone elects the replica that is back, and the store's answer for that pane becomes 0.974. A late batch of the other replica turns it back.
**So the race is real,** and after each `terrace wait` the summary equals the store, with one agent and with two. With a watch that reports no revision, the test fails.
The failed run kept no samples, so that it was this race is an inference.
