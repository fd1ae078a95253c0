**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Two agents that claimed a loaded source together left its history out of summaries

**Found by** the independent check of the core, from a lead in the code.

**How it showed.** History was loaded with `?direct=true`, and the host's sender then started behind a balancer. `sum(m)` an hour back was 401 from summaries
and 601 from raw, with error 0, and stayed so. With one agent a moment before the other, the answer was right.

**Cause.** The first agent to claim a source marks what the store has of it. "First" meant that the reply listed one claim, but replies are read after the commit, and
two claims can share one. Then neither marked. The sweep passes over a claimed source, and the audit over a shared one.

**Fix.** A claim is first if no other is older. Both of a tie mark. Having every claimant mark was rejected: each host that moves would have its shard summarised again.

**A first claimant that died before its marker** left the same hole on Cortex, where no list has the load: 1 for 101. The claim itself now says that the store has samples, and an aggregator that meets it takes all panes for changed.

**Tests.** `TestTheFirstOfTwoClaimsMarksTheHistory`, `TestOnlyTheFirstClaimOfASourceSaysThatItHasAPast` and `TestASourceThatJoinsWithAPastChangesAllPanes`.

**Cost.** The shard may be summarised twice.
