# Open: a long refusal on Cortex

**Found by** the history checker at a922847, with `-seed 60173 -clusters 7 -until 14m` on 28 cores. Its own clusters took the load average to about 300. No value was wrong, and no sample was lost.

| Fault | How it showed |
|---|---|
| `scrape through an outage in a rollout` | Raw reads were still refused for lost writes 5 minutes after the outage. The fault before was `replace an agent's machine`, so the leader probably waited for that dead agent. |

**Fix.** None has been tried. The run's two other failures are fixed: [a refresh](bug-floor-hidden-by-an-earlier-note.md) and [a count](bug-backlog-outlived-its-end.md).

**Test.** Only the history checker shows this.

An earlier run, at 0292e33, had 254 faults, 161,390 right answers and none wrong, and lost none of 21,771,127 samples. Three of its 36 clusters failed, for bugs that are fixed:
[a count](bug-sources-behind-from-another-round.md), [a refusal](bug-new-leader-reopened-a-loss.md) and [omitted warnings](bug-loss-warnings-omitted.md).
