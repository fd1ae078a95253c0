# When and how recorded points are mended

[Drafts](drafts-of-recorded-points.md) let a point be replaced, and [versions](versions-of-rules.md) say which rule stood at its time. This entry is about
the work itself: which times to evaluate again, which to leave alone, and how to keep that work out of the way.

## The problem

The prototype mended each group's new times once a minute, and those that headers showed changed. In 191 seeds no point differed from Prometheus's.
But it had five faults:

- It read the store once for each rule. A group of 20 made 40 reads in two minutes, where `TestRulesNeedNoRoundsOfTheirOwn` allowed none.
- It made right points wrong. Once retention had cut a window, a late sample turned 240 into 105.
- A new runner mended the last hour, whatever had changed. A backlog from before that stayed unmended.
- With mends refused, an alert on a recorded series did not page in 19 minutes.
- Nothing bounded how many groups mended at once, or charged their reads to memory.

Reading it showed two more. A range query may leave out its last steps, which a mend took for empty results, and withdrew. And each mend took only the newest 240 times
of a rule, which always included the new ones, so older times were never reached.

## The design

Each group has a *mender* on the engine that runs it. A turn takes the newest stale times, reads the stored points of the whole group once, waits for the next
regular round, evaluates each rule by one range query, and writes the difference. It goes on with older times until the turn is over.

| Question | Chosen | Set aside |
|---|---|---|
| Can the read be saved? | No. It is one for a group. | The runner could remember what it wrote. But another engine may have written too, and headers do not say who did. |
| Why read before evaluating? | The result is then fresher than all that it replaces. | The other order needs no wait for a round, and ends right too. But it can replace a fresh point by an older one for a minute. |
| How does a new runner know what has changed? | A note has the `as_of` up to which the group was all mended. The logs answer `recent-changes` by age, from the headers that they keep for 51 hours. | Positions in the note would be exact, but there is one for each log. An engine's own rounds know nothing from before its start. |
| How does it know what was lost? | The logs answer `losses`: retention's cut, and the last 256 gaps, cleared or not. The mender asks before it evaluates, and again before it writes. | An answer's own warning ends when an admin clears the gap. A note by the ruler would miss a gap that came and went while no engine ran. |
| What after a gap that agents have filled? | All its times are stale, since it took points as well as samples. | Filling only the holes would leave the points that were low at the time of the backup. |
| What may wait? | All but the last 10 minutes of the rules that alerts read. Those have places of their own. An alert that is about to change also mends its inputs itself. | The alert's own mend is not enough. A late host's incident may show only in mended points, so that the alert never asks. |
| How is overload kept off? | An engine has two queries and four reads under way for each of the two kinds. A read may take a 32nd of its memory, or is halved. Ordinary mends stop while live panes are late. | One loop for all groups would share the wait for a round, but one slow rule would hold up every group. |

A time whose inputs reach a final loss is left alone even if it has no point. Nothing tells a hole from a right, empty result, and `absent(x)` would turn the loss into a value.

Only a failure that Prometheus would have too takes a point away: an ambiguous join, or the group's `limit`. Those errors have no type, so they are known by their words.
Any other failure keeps the point, and the range is tried in halves.

## What went wrong

- **A mend's own write is a change of its metric,** so the next turn would evaluate those times again. That doubles the work, and a rule with a tie in `topk` would make
  a new draft every minute for 50 hours. We thought of a cap on drafts, but a thousand hosts that return one by one can rightly change a sum sixty times. The mender now keeps a
  digest of the drafts that it left, and skips a time whose digest and inputs are the same.
- **A tolerance of 1e-12 for all rules was too kind.** A `rate` of 1.0000000000000002 stayed in place of 1, and a rule that read it with `> 1` gave a series that Prometheus has not.
  Only rules with a sum have the tolerance now. Without it, a pane that is merged again in another order would rewrite every point.
- **The marker of a series that a mend adds** was looked for one interval on. After a rename the next time can be two away. One seed in 500 showed it.
- **Two rules that give one series different values** each have their own drafts, so the store sees no conflict. The mend reads the drafts of up to 16 rivals with the group's, and the later rule gives way and fails.
- **The first measurement mended nothing.** Its late hosts ran only services that had no rules. Each group now has a rule that reads the whole fleet.

## The tests

`TestRulesEqualPrometheusOnTheFinalSamples` has edits, renames, removals, restores, two runners and native histograms. Its oracle is Prometheus's own groups, with one change: a removed rule's markers are
written before the group's other rules run, and not after. Otherwise a reader in the same group counts the old series and the new for one evaluation.

We planted 25 bugs, one at a time, and each failed a test. The seeded test caught six of the seven that it was given, within 12 seeds. It missed a mender that ignores gaps,
because the resent samples make nearly the same times stale. A rule with no inputs shows that one. A story in the simulation at first missed a mender that ignores final losses:
its `sum(up)` looked back over the whole loss.

In seeds 10000 to 10499, one recorded series differed: the marker above. Eight other seeds failed a check of alerts.

## What it costs

`test/fleet/rules/cost-of-rules.py` ran 5,000 rules in 500 groups, each minute, on 250 full hosts with 1% always late. 500 rules read recorded series, and 500 need the hosts' raw samples.
All nodes and the senders shared 4 cores of a busy machine, with the store in a folder. Each release ran once. The figures are for each minute after the first.

| | 0.4.1 | With mends |
|---|---|---|
| Queries of rules | 5,000 | 10,000 |
| Points mended | | 1,070 |
| Processor time of two engines | 5 to 6 s | 11 to 13 s |
| Of the raw node | 7 to 9 s | 12 to 15 s |
| Of ten agents | 8 to 10 s | 9 to 12 s |
| Resident memory of the larger engine | 344 to 417 MiB | 359 to 427 MiB |
| Sampled points that differ from the raw store's result | 40 of 360 | 0 of 600 |

So a rule costs about twice what it did, since each time is evaluated twice. A turn could skip the times whose inputs no header has changed since their first evaluation,
by comparing the stored points with what the runner wrote. That was not built. Headers name metrics and not labels, so one late host makes every rule of its metrics stale anyway.

Then every node was stopped for 33 minutes, and the hosts sent their backlogs when it ended. 219,000 points were mended in the first two minutes. No evaluation failed or was missed, and a planned
table came from summaries at the end of each minute. The raw node took 42, 41, 32 and 17 s in the first four minutes, and the larger engine up to 835 MiB. None of 9,636 sampled points differed.
An outage of a whole hour was run only on a fake clock, in `TestMendsAfterAnOutageTakeTurnsAndDelayNoEvaluation`. Nothing was run on a bucket, or with more hosts.
