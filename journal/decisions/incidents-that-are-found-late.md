# Incidents that are found late

## The problem

[A test on a bucket](../measurements/trying-the-ruler-as-a-user.md) found three faults (28.2). The seeded test had seen none of them. It took any firing notice
for an incident's page, and compared `ALERTS` only for rules with no `for`, and only where no time was skipped or judged without its samples.

| Symptom | Cause |
|---|---|
| Two incidents in one wait gave one page. | An alert had room for one ended incident, and a new one replaced it. |
| One incident paged twice, with the same start. | It was resolved without its late samples, and began anew with them. The resolve was dated when it was sent, so the two overlapped, and Alertmanager gave the second the start of the first. |
| `ALERTS` stayed wrong after a lost region, or very late samples. | An evaluation never undoes a change, and nothing looked at a time again once it had closed. |

## Each incident is sent

Alertmanager has one state for each alert, so the incidents are shown to it in turn (replay.go). The mirror carries those that are yet to be sent.

| Option | Why not |
|---|---|
| Send all notices at once | Alertmanager looks only at the last. |
| Show each incident and each gap for as long as it lasted | After an outage of an hour, a live incident would show as resolved for minutes at a time, for up to another hour. |
| Show each for a fixed time | The delay has no bound, and a time under `group_wait` notifies nobody. |
| Give each incident a label of its own | It would be another alert to silences and routes. |
| **The earlier incidents share one minute** | Chosen. A single one is shown for 45 s, which outlasts the default `group_wait`. |

With a `group_interval` of 5m, two notifications of one alert are at least 5 minutes apart. Each page is to arrive within 150 s and an interval of its fault's end,
so no order of notices gives both. A reviewer checked that, and the manual states it. The alert fires in Alertmanager within that bound, but the newest incident's own start can come a minute later.

## `ALERTS` is mended

The invariant is that of recorded points: at closed times, `ALERTS` equals Prometheus's on the stored samples. A group's alerts have a mender of their own, which shares all but the evaluation with that of its records.

An alert's state depends on earlier times, so a mend needs a state to start from. None of these options was built but the last.

| Option | Why not |
|---|---|
| Undo changes in the evaluation | Its state is what has paged, and it keeps only 2 minutes open. |
| Start from a mended `ALERTS_FOR_STATE` | The next engine reads that series, and would page for an alert that only hindsight has. |
| Start from the stored `ALERTS` | It lacks when `keep_firing_for` began, and a restore or an upgrade leaves it with no start. |
| **Run twice, from no alert and from all firing, and go back until the runs agree** | Chosen (hindsight.go). It needs no stored state. |

Mending every new time, as for records, would cost a range query for each alerting rule each minute, over the whole of its `for`. So a time gets a second look only if a sample came
after it may have closed, an alert changed or was held while it was open, or another engine or version had it. A rule whose alerts are steady costs no query.
A rule with a long `for` and an active alert does cost one over that `for` each minute, until a whole `for` has needed no correction. That was not measured.

The mends stand still during an outage. Otherwise every lost host's alerts on absence would be stored, and withdrawn after the backlog. If no backlog comes they are stored afterwards, as Prometheus would have them.

The first version failed 1 of 60 seeds (70000). A removed rule's markers fell a millisecond before one of its times, and passed for the shift of a cycle, whose points are kept.

## An incident resumes

When an alert begins and no open time shows its condition absent, the engine reads its last incident from `ALERTS_FOR_STATE`, and asks hindsight whether it fired all along (resume.go).
If so it resumes at once, with its first start, and is not sent if it is already over. If the engine cannot tell in 5 s, the incident counts as new. Keeping each end in memory for an hour was set aside, since a takeover would lose it.

An incident that is still going on does page again. A host that died and one whose link is cut for ten minutes look alike, and the first one's alert must be resolved after the patience.
When the second one's backlog comes, silence would hide a live incident. A reviewer checked that, and the manual states it.

## What the tests found

The seeded test now compares all of `ALERTS` in every seed, and wants a notice with each incident's own start. A reviewer saw that this made it weaker too:
mends hid an alert that the engines ended late. So it also compares the times of `ALERTS_FOR_STATE`, and two planted bugs fail it again.

The first version passed 489 of 500 fresh seeds (80000 to 80499).

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 80049 | A lost page | A firing incident that waited for its turn was not in the mirror. It ended during a restart, and was taken as paged. | The mirror has it. |
| 80308 | An incident had no notice of its own. | All engines were down for 7 minutes, and the mirror forgot the queue after 4. | A queue is kept for an hour. |
| 80457 | The same, in about one run of six | As the store returned, one engine found the incidents, and another kept the group. | An engine takes up replays from the mirror at any time. |
| 80363 | A false page, also before this work | A late sample added a series to a removed rule, whose markers were still put off for its successor. | A mend for an alert writes them at once. |
| 80090, 80362 | `ALERTS` differed. | The new check came too soon. A group's times close only after its longest chain's mends. | It comes 5 minutes later. |
| 80033, 80199, 80272, 80374, 80411 | An incident of a rule with `for` had no notice of its own. | `for` ran on while a sample was late, as the manual says. The alert fired early, and went on through the true incident. | The check allows just that, and the manual states it. |

With the first four fixes, 497 of 500 fresh seeds passed (90000 to 90499). In that run, only rules with no `for` had to have a notice for each incident. No run of 500 followed the changes below.

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 90131 | `ALERTS` stayed wrong. | After a restore, an engine stored an alert again at times that had been mended. | Fixed: such a write has those times mended again. |
| 90024 | An incident's own notice came late. | All engines stopped just before its turn. It came 17 s after their return. | The new check's deadline now allows for a fault that begins within it. A reviewer agreed. |
| 90182 | No notice followed the true time of a page. It also fails before this work. | `for` ran on while a sample was late, so the page came a minute early. The alert was firing at the true time, and ended before it was next repeated. A review found the check wrong. It now also accepts such a page while that is still firing. |

`rules-on-a-bucket.py` was run once in four scenes on the first version, with a real Alertmanager and `END=645`. No point and no sample of `ALERTS` differed in any.
In `bucket` and `engines` no page differed. In `verylate` and `region` no incident paged twice, and the script reports what promises 3 to 5 allow: two short incidents of a lost region and one of a very late host had no page,
and an alert on absence and one on low traffic paged without the samples.
