# A fourth review of changed tests and limits

**Done by** a model that wrote none of the changes, by the standard of [the second review](second-review-of-tests-and-limits.md). It covers those from 87c5c562 on.
Another model judged the one change that this reviewer wrote. The verdicts come from reading, except where a run is named.

## Changed tests

| Change | Verdict |
|---|---|
| 67117172: the check that a lost region keeps no alert from beginning counts its 5 s from the last turn among the groups that a group reads. | As strict, by the other reviewer. See below. |
| 9c0edef4: two tests of the aggregator's turns take the constants of a split pool. | Mechanical. Each still fills the pool that it tests. |
| 223b2f86: two planted bugs follow their line to another file. | Mechanical |
| 820ae3b2: the large failures' recording rules move to a shared package. The fleet's script now judges refusals in an outage, where it only reported them. | As strict, and stricter |
| The ledger sets the store's timers by hidden flags, and no longer by edits of the source. | As strict. The five values are the same, and every start of a node gets them. Only the upgrade opens a log elsewhere, and the ledger does not run it. |
| Two copies of the paging scripts' harness become one. | Stricter. The one that stays counts a 429 as a refusal. |

**Seed 1100025 of the rules' test.** The check was wrong. It looked 11.7 s after a time, and took the group to have run at its own turn, 5.7 s after.
But that group reads another, whose turn is at 12.3 s, and the manual says that it waits. A rerun showed the alert as active by 12.7 s.
For a group that reads no other, the new check demands just what the old one did.
