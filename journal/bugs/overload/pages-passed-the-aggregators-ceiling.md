# Pages of buckets took an aggregator past its ceiling (bugs 34.12 and 34.13)

A model that tested [the faster merge](../../decisions/merges-read-the-code.md) found it. It came with d686ca55, and was in no release.
Twenty quiet routes with native histograms had ended three hours before an install. An aggregator with a ceiling of 128 MiB reached 152 to 184, where 0.5.0 took 84 to 87. The values were right.

**Cause.** A merge could take extra memory up to a quarter of its cap. That cap is one pane's times all the panes, which is far more than the node has.
A row of pages takes 128 bytes at every time, however few times use it, and a merge was charged only after a whole block. Pages also counted against the room, so a merge that fitted in lists could be refused as too large.

**Fix.** A merger tells what it needs from what is spare.

- It needs 16 bytes for each bucket of a total's largest term, which is less than a list takes. Only that counts toward its cap and its share of the room.
- It borrows the rest before it makes a row. All merges together may borrow a quarter as much as the room, while half of the node's ceiling stays free. After a refusal, new rows are not made, and those totals go into lists.
- Totals that leave their pages make more of those spare. If that cannot be borrowed, the merger frees all its pages.
- Lists of sketches, rankings and extremes grow by a quarter again. They had doubled under the same empty bound, and held 30% more.

**The same mistake on agents (34.13).** It was found by reading. A builder keeps first terms as cells, and those that a total had replaced counted toward its cap. So a summary within an eighth of its cap could fail, where 0.5.0 built it.
The cells now have a meter of their own, which is charged to the call and not to the cap.

**Tests.** `TestMemoryThatOnlySavesTimeIsLentAndCostsNoMergeItsRoom` and `TestFirstTermsNeverCostABuilderItsCap` both fail without their fixes.
`TestPagesAreBorrowedFirstAndNeverCostAMergeItsCap` replaces a test that gave pages a cap a third above what lists need. The cap is now just that of lists.
The script is `test/faults/open/testdata/budgets/passing/pages-pass-the-aggregators-ceiling.py`.

| Most private memory, MiB | Ceiling | Before | After | 0.5.0 |
|---|---|---|---|---|
| The script | 128 | 163 | 86, 86, 87 | 84, 87 |
| The same with `--memory=256MiB` | 320 | | 224 | |
| The same at the default | 2,112 | | 631 | |
| 400 short jobs with a histogram each, with `--memory=64MiB` | 128 | | 92 | 78 |
| The same with `--memory=256MiB` | 320 | | 250 | 240 |
| The same at the default | 2,112 | 875 | 765 | 439 |

**Options not taken.** The tester tried a bound of 16 MiB for each merge, which also held the script at 80 to 87 MiB. It leaves the memory uncharged during a block, and sets no bound on all merges together.
Lists that double could have borrowed too, but each would then have to remember which part of it is spare.

**Cost.** `ShardMerge/all` ran eight times for each build, side by side on a busy machine. The best run went from 16.6 to 17.8 core-s a rollout, which is 8% more. The median went from 18.5 to 18.6, and the worst from 25.1 to 19.9.
That benchmark grants every loan. Its largest is 14 MB, for an hour's panes. An aggregator can lend 256 MiB at the default, and merges that find none left add histograms at the speed of lists. How often that happens in a fleet was not measured.

**Left.** What a merge needs is still charged only after each block, as in 0.5.0 (34.6). The scratch of a merge under way, about 1 MiB, and what pools keep between collections are not charged by themselves. The account counts them once a collection has measured them.
