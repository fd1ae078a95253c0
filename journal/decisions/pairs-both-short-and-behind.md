# HA pairs: two short replicas lose no round, and a replica that is behind still counts (29.3)

**Problem.** While both replicas had a late queue, a changing label lost rounds that both had sent, in 87 of the first 300 worlds of `drawCrossed`.

## The cause

The leader's short rounds are left out, and the follower's fill in. But `fill` let a sample in at once only if the leaders had lately *shown* the series.
A label that began in that state never had been, so it waited 90 s like a series that only the follower has. The rule for edges covered its first three intervals, which left a gap of up to 45 s at an interval of 15.
`withRescued` should have closed that. But the follower's sample gave way to the first name, and that one's gave way to the follower's whole round.

All three guesses from reading were wrong about this: `withRescued` taking no first sample, `isLostIn` and `removeOthers`. The first did explain seed 266.

## The judge came first

The old judge excused whatever lacked a sound replica, and compared the label with a series that might be the late one. Four new checks ask only what each replica sent of the series itself.

| Check | Demands |
|---|---|
| Lost round | No gap of two intervals in a series or label that one replica has sent in every round. A recorded label must have been sent by both, by limit E. |
| Doubled round | No two samples within half an interval, also across a label's values |
| Out of step | The label has the same rounds as a steady series, if both replicas have sent both. |
| Label count | One value at each sample and marker, if each replica has one |

There are three new kinds of world. `drawSlowCrossed` has intervals of 5 to 60 minutes, where the expected lost round was real. In `drawBothShort` the late series may be of one group, or be `up`.
In `drawBacklog` the sound replica's samples come 2 to 85 minutes late.

## Two invariants

1. **To leave a round out changes whose sample is shown, and never whether a series exists.** So the leader's samples in such rounds count for `fill`, for edges and for markers.
2. **A group's rounds get all the rules of a steady series, and a label follows them.** They had lacked the rescue. A short round now decides too, for any series that it has something of.

The rescue was restated to match. A sample is shown if its series has had none for that copy's whole round. It waits only for a round that is due within half an interval,
since for just those a grade tells if they come short or not at all.

These are worlds with a lost round, of 1,000 from seed 0, on which the change was tuned. Each row includes those above it.

| Step | Crossed | Slow | Both short |
|---|---|---|---|
| Before | 292 | 96 | 147 |
| `fill` counts the leader's rounds that are left out | 11 | 96 | 29 |
| The rescue reads the grade `missed`, and gives way only to a sample that is shown | 11 | 52 | 23 |
| A group's rounds are rescued, and short rounds decide | 0 | 9 | 15 |
| A series in step with its group gets no second rescue, and a short round with no `up` has a group | 0 | 1 | 2 |
| A short round is rescued beside a sound replica too | 0 | 0 | 2 |
| A scrape whose `up` has been late for hours is known by its short rounds | 0 | 0 | 0 |

## The order of arrival

`agreeing-replicas.py` found three kinds of flaw in 600 fresh worlds (seed 31337), before this last change.

| Kind | Worlds | Cause |
|---|---|---|
| `c-falls` | 12 | A plain read of a recorded counter at a change of leader. It looks like a gauge that fell, which is limit E. The seeded judge reads such counters as `rate` does, and finds no fall in `drawAgreeing`. |
| `f-follower` | 4 | A rule over a scrape that is slower than the lookback has a result only on the follower. The script's rules write no markers, where Prometheus's would, so that looks like a late queue, which is limit E. |
| `b-rate` | 3 | **A bug.** The script sends one replica's history before the other's. |

A reviewer upheld the first two from this description.
With samples in time order those three worlds had gaps of at most 1.28 intervals, and in the script's order 1.74 to 2. The grader judged a lost or missed round only by samples that had already come.
So a replica that restarted while its partner drained a backlog got no grade. The manual said so for lost requests, but no two histories look alike there.

An account now keeps such a gap for the 2 hours that it remembers a series. It has one entry for each turn, and a healthy pair has none.
To give only the grade `missed` ended the long gaps, but left 32 of 600 worlds with a mixed round and gave one a hole. So the rounds get `short` too.
A new owner does not recall gaps. That would need every recall to read 2 hours.

On another 600 (seed 42424) the script found 17 flawed worlds both before and after. `b-rate` went from 1 to 0, `c-falls` stayed at 13, and `f-follower` rose from 2 to 3.
The new one (w579) shows the follower's scrapes. We think that its rule's gaps, which have no markers, now pass for lost rounds in any order of arrival. That was not traced.
Nor was the one `a-hidden` (w191), in which both builds hide a recorded label for 8 minutes while the leader loses 30 minutes of a queue.

## On fresh seeds

These are worlds with each flaw, before and after, of 3,000 from seed 7,000,000 for each kind of world.

| Worlds | Lost round | Doubled round | Out of step | Label count | Gap of over 1.5 intervals | Mixed round |
|---|---|---|---|---|---|---|
| `drawCrossed` | 896, 0 | 1, 0 | 917, 0 | 30, 0 | 57, 57 | 521, 521 |
| `drawSlowCrossed` | 292, 1 | 4, 0 | 243, 1 | 0, 0 | 7, 7 | 2,813, 2,778 |
| `drawBothShort` | 456, 0 | 15, 0 | 423, 0 | 137, 0 | 170, 170 | 2,196, 2,192 |
| `drawBacklog` | 19, 0 | 0, 1 | 1, 0 | 0, 0 | 128, 1 | 177, 1 |
| `drawAgreeing` | 36, 0 | 2, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `withRulesApart` | 46, 1 | 6, 0 | 1, 0 | 0, 0 | 0, 0 | 0, 0 |

Worlds with no grades are unchanged. `drawUnsteady` had one mixed round, in an earlier scan of the same seeds: the grader forgot a series just before the other replica's round proved it owed.
That is fixed, and so are the slow world and the backlog's gap and mixed round, which were found in this scan. A last scan of the same seeds had none of those. The long gaps and mixed rounds of two short replicas are limit E.
In 300 of those worlds of each both-short kind, and of backlogs, a read in pieces had the same bits.

The scan also counted labels that show twice while both replicas are faulty, which the judge excuses. Those **rose from 190 to 192** in the last two rows. Labels that are absent there fell from 14 to 9.
In the two such worlds that were read, on other seeds, the leader's own short round had the new label and lacked the old one's marker.

## Two real servers

`real-pair.py` found a label absent for 82 target-seconds, where 0.4.1 had 60. The code before this entry had the same 82.
One replica had come of age and won the lead, and stopped 3 minutes later. The other's term reached back over all of that term, but its bridge stayed, and showed one round of it.
That fell between the two servers' reloads, when their labels differed. Such a term now has no bridge.

| 60 targets, 1,521 s | 0.4.1 | As run | The same store, read with that fix |
|---|---|---|---|
| False resets, tears, labels twice, scrapes doubled or lost | 0 | 0 | 0 |
| Target-seconds with no label | 60 | 82 | 0 |
| Target-seconds with a rate over 25% off | 4 | 4 | 0 |
| Values that nobody sent | 14 | 0 | 0 |
| Points at which summaries differ from the store, of 104 | 0 | 0 | 2 |

The last column's panes were those that the run had made, by the rule before the fix. The servers were not run again.
The label was absent, we think, because a reload stamps its markers off the round, and those are not moved to a round that is shown. A true change of leader just then would still do that.

## What is left

`test/system/pairs/open_test.go` marks four rare worlds. In three a label has a round more or less than its group, and in one a histogram loses a round as both replicas lose one bucket.
One is new: a recorded label lacks a round at a change of leader, since a replica that is behind gets no timetable.

## Wrong guesses

- The rescue seemed safe to run on a series after its group's. It is not idempotent: a rescued round displaces the next, which makes the one after it needed. Labels then doubled in 20 of 1,000 slow worlds.
- To skip it for any series in step with its group lost a round in 115. The other replica must have the series too.
- A follower's short round that stands in for a missed one first decided labels like any other. It then doubled a label in 5 more of 6,000 worlds, whose old marker was in the late queue.
  We wrote that up as two histories that look alike. A reviewer answered that the leader's view suits both, so such a round now only continues series, and the label changes a round late.
  To leave it out of the group's rounds instead doubled a sample in 4 worlds.
- Rescuing buckets from any short round tore 10 more histograms in 2,000 worlds. A round that lacks a bucket of the last hour is now never rescued.
- That chain of displaced rounds reached further back than a read does, so at hourly intervals the span changed an answer in 1 of 500 worlds. Waiting for a round that is due soon cut it.
  It can still form if the rounds are under 4 minutes apart, at intervals of over 48 minutes, while both replicas are short and the group is unknown. No scan found that.
- A timetable seemed to mark a round of rules. A slow scrape with no `up` gets one too, and only the offset tells.
