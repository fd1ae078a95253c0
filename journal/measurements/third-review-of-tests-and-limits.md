# A third review: flaws of pairs, and changed tests

**Done by** a model that wrote none of the code, by the standard of [the second review](second-review-of-tests-and-limits.md). It covers the changes from 6187af99 on.
For each flaw of a pair we printed what each replica stored beside what a read shows. The other verdicts come from reading, except where a run is named.

## Flaws of pairs

The contract has "one replica's samples for a whole target at each moment, apart from the few rules at a change of replica that the manual states".
The manual's range of 5 to 60 s came after 0.4.1, so it excuses nothing that 0.4.1 promised.

| Flaw | Verdict | The words that decide it |
|---|---|---|
| Rules that are out of phase lose a label: for 45 s in seed 979, and for under a second in 776. Seed 2468 showed no flaw. | **Wrong** | "A label that changes neither twice nor not at all" has no condition on phases. The judge skipped such rules as something that Prometheus does not do. But a group's offset is a hash of its name and its file's path. |
| At intervals of 10 to 30 minutes, a round is shown from nobody, though one replica is sound (`drawUnsteady` 73, 1572 and 1930). | **Wrong** | "A round that neither term has is taken from either replica." |
| A counter that is recorded from a slow scrape falls (1768, 3219 and 4113). | **Wrong,** which overturns the second review | It is held "so that it shows no false reset", at any interval. `increase` gains the whole counter. No history looks alike: a reset that neither replica's own values show is one that no single server shows. |
| A pair slower than hourly that stopped before the upgrade counts twice. | **Wrong** | "Senders that differ in it alone count once." 0.4.1 listed it as a bug, and the stored rounds have every fact that is needed. |
| Both replicas have a late queue at once, and a round mixes them. | Outside the promises | No replica has the whole target, so only hiding acknowledged samples could show one. The manual states that each series then comes from whichever has it. |
| In that case a series also lacks rounds that a replica has (`drawCrossed` 266, 292 and 350), or that both have (91). | **Wrong** | That same sentence |
| In that case a changing label loses rounds that both replicas have, in 87 of the first 300 seeds of `drawCrossed`. The gap is mostly 45 s at an interval of 15 s, or 60 s at 10 s. | **Wrong, and open:** `TestALabelThatTwoShortReplicasBothHaveLosesNoRound` | That same sentence. `count_over_time` is short. |
| In that case a filled-in series has a gap of under two intervals, in 10 of those seeds. We traced two. | Outside the promises | Another replica fills in "from one interval after the leader's last", and the bound of one and a half needs a sound replica. |

[The round's page](../round-of-0.5.md) has the state of each.
After most of the fixes, on 7ae0ec30, we ran 4,000 fresh seeds each of `drawAgreeing` and `drawUnsteady`, from 810000. Four worlds had a stray label, and all four have since been fixed.
No scan of ours followed the last fixes.

## Changed tests

| Change | Verdict |
|---|---|
| 6187af99: one step's timeout allows 5 s of wall time. | Accepted. It is as strict on the work after the deadline, and its stubs cannot wait. The 5 s still depend on the machine. |
| 6187af99: the pull must end within 4 s of the emptied agents' answers. | Accepted. It still cannot see a stand-in that begins at that instant and holds up nothing. |
| 6bc12a0a: the test of shapes matches rows by their labels. | As strict, since no check changed. 24 of 24 processes passed. |
| 67ac1f50: the judge of labels takes in rules that are out of phase, compares with a steady series, and needs a sound replica. | Accepted. See below. |
| 67ac1f50: two tests allow the new grades `every` and `offset`. | Accepted. Every other grade is still forbidden. |
| 7482c941: a marked test wanted one verdict on a plan with and without its data (5.9). Tests of a later measurement replace it. | Accepted, once they had a case of agents that cannot keep up. The argument stands: the only verdict that passes is to refuse all, and `terrace up --queries` must work on an empty folder. |
| 3e04c8c4: where work takes time, the simulation no longer forces planned queries onto all agents. It also charges writes inside their gate, and limits a backlog. | Accepted. The first followed a failing seed, but the product never takes that route, and other worlds still force it. The others are stricter. The worst seed used 0.74 of the new limit, and runs differ by up to half, so it may fail now and then. |
| f517a581: a graph whose whole range lies within an outage of the bucket may be refused. | Accepted, since the contract gives it no step. It is a miss of the target that no planned request for drawing is refused. |
| d5357963: the tests of an engine's pace, its batches and a merger's positions are deleted with their mechanisms. | Accepted. Their successors check the outcomes. |
| 73a06dd5: the new test of one call for each swath counts only the second pass. | **Weaker,** since day graphs wait for the first pass. 10b1eeb1 checks both again, and demands nine hours of each. |
| 3d9b9b53: agents open their links, and no fault test changed. | **Weaker.** To deafen an agent then cut nothing, so the fault of backlogs under a stand-in had none. e69d6a19 cuts its links, and demands a dropped packet. |
| 3d9b9b53: the tests of rights no longer call an agent's port. | Accepted. There is none, and a test has an agent refuse to link to another role. |
| d469f0de and 31395f7b: the archive's tests take its new types, and that of background calls expects 96 turns for 24. | As strict. It compares with the product's constant, so it no longer pins the number. |
| 92f3582b: three tests of the planner get other sizes or budgets, as its estimates changed. | Accepted. Two keep their assertions. The third now expects 600,000 groups to store only wide services, and keeps its former outcome as a smaller case. |
| 933b8b5e, 67164123 and 6405c53c: a renamed variable, a longer message and a renamed call | Mechanical |

**The judge of labels.** We ran stricter forms of it on 1,500 fresh seeds, from 500000.

| The judge excuses | Worlds that fail |
|---|---|
| Nothing | 142 |
| Times at which no replica is sound from two rounds before until one after | 22 |
| The same, from 5 minutes more before | 7 |
| The same, also until 4 minutes more after. This is the committed judge. | 2 |

We traced two worlds that the 5 minutes excuse, and in each a restarted server doubles its own label. We traced one that the 4 minutes excuse, which is the stated early start of a term.
To demand exactly one value, as the former judge did, found nothing more at intervals of up to 3 minutes. The last two worlds, 500198 and 500855, were wrong answers.
