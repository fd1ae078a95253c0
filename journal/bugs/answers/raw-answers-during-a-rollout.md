# Planned answers from raw during a rollout

## The problem

At e16e3ca, a few planned answers in the `links` row of `test/compare` came from raw while a plan was built again. Their reasons were not kept.

**It did not repeat there.** With 100 hosts in place of 250, and before any of the changes below, all 11,671 answers of three rollouts came from summaries
(`run links --no-peers --loads rollout --hosts 100 --phase 5s`, on 14 cores). So it is not proven that the causes below are the ones that were seen.

## What the simulation found

`TestNoPlannedAnswerNeedsRawDuringARollout` refreshes instants and graphs on four engines through a rollout. The first guesses were wrong:
slow live panes of the new generation, and slow history by itself, sent nothing to raw. Three other things did, all for a query that joins two times.

| Cause | Remedy |
|---|---|
| During a handover, an answer that was partly from raw counted as served. So it was given though the other generation had every step, or was a round away from that. | Both generations are tried without raw first. |
| A summary was reported as ready when its last pane landed. The outgoing generation was then let go, while the panes that the last round had confirmed were still none. This showed in 1 run of 8. | It is ready once a round has ended with it whole. The last landing asks for that round. |
| A refresh waited for the pane that it had been served before only until 12 s after that pane's time, even if the pane was there and only lacked a round. | It asks for the round, as other joins do. |

Requiring that no pane be unconfirmed was considered for the second. One host that stays late would then keep a rollout from ever ending.

## What is left

A join of two times that are over an hour apart waits 4 s for a pane that is being repaired. If repairs take longer, those steps come from raw, in a rollout or not.
