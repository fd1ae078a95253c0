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
| A takeover's wait is halved if the owner's port refuses connections. Two tests now kill the owner behind a proxy. | As strict. They keep every limit, and a plain kill has new cases with tighter ones. |
| f68ad2c7: the history checker judges mended rules, bounds `sources_silent` from below, and excuses fewer refusals after a restore. | Stricter. Its three new faults shift each seed's order. |
| The same: it excuses an answer that says that summaries are catching up, until 20 s after an outage. | **Weaker** as proposed, and narrowed before it landed. It covered the whole time that the aggregators are down, when the manual promises answers from the store. It now begins with their return. The rest is the contract's. |
| ce2a77e6: while a restore is mended, an engine's overload excuses a refusal, as a raw node's did. | Accepted. The guarantee names any node, and before f68ad2c7 every refusal there was excused. |
| f6a02455 and 3992762c: the tests of a shard's punctual hosts need no large plan, and an upgrade test can take two more releases. | As strict |
| The marked test of 29.3 gives way to a judge of each series, which needs no sound replica. | As strict for its seeds, and it covers more worlds. It asks both replicas to have sent a recorded label, which limit E explains. |
| Two tests of a read's span drop a series with no sample in the compared hour, and step by a part of the world's length. | As strict. The former worlds keep their step. |
| A pair's join is compared only while the store stands still. | Accepted, now that `TestAServedJoinFollowsANewElection` makes that change at a known moment, with no retry. |

**Seed 1100025 of the rules' test.** The check was wrong. It looked 11.7 s after a time, and took the group to have run at its own turn, 5.7 s after.
But that group reads another, whose turn is at 12.3 s, and the manual says that it waits. A rerun showed the alert as active by 12.7 s.
For a group that reads no other, the new check demands just what the old one did.

## Arguments that something has no fix

| Claim | Verdict | Why |
|---|---|---|
| The leader misses a round, and the follower's has a new series while an old one is in its late queue. Both series must then be shown. | **Fell.** The claim was withdrawn, and is not among the limits. | The histories look alike, but the leader's own view is right in both. To show both series gives a count that no server had in one of them. The other price is a new series without its first round. |
| The script of agreeing replicas still finds falls in plain reads of a recorded counter, and a follower's series where the leader's stopped with no marker. | Stand, as cases that earlier reviews upheld | We went by their author's description, and traced none. |

## Fresh seeds of pairs

These are worlds in which both replicas are short, under the new judge of each series. The seeds were the reviewer's own.

| Code | Worlds | Flawed | Since |
|---|---|---|---|
| Just before 26dbbd7b landed | 6,200 each of `drawBothShort` and `drawSlowCrossed` | 5500158 lost a round. In 5620223 and 5630301 a label is of other rounds than its group. | The first is fixed. The other two still fail, and one is a marked test. |
| Just before 6cd170f8 landed | 3,000 each, from 5710000 | None | |

`test/system/pairs/open_test.go` has four marked tests. A sample too many or too few changes `count_over_time`, so we count those as open wrong answers, and not as limits.
