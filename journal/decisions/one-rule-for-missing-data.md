# Alerts have one rule for missing data

## The problem

Release 0.4 decided whether an alert could be trusted by asking *why* data was missing. It had a wait after a restart, another after a short
outage of the store, another for a slow store, one for senders with no `up`, one for a host that had just stopped, and a review of the times
that those had put off. There were some thirty such cases. Each went by a share of the hosts or by a timer, and nearly every patch to one
made a new bug. Five were still open: 11.17, 20.16, 21.2, 21.3 and 21.25. A sixth, 21.26, stored a late alert's end late.

## The rule

It goes by the series that an alert reads, and never asks why one is late.

1. No alert begins or ends at a time for which a series that can affect it lacks a sample that was due.
2. That time is judged when the sample arrives, or after the patience (2 minutes) of a working store without it. So a page may be late, but it is sent even if its incident is over.
3. If the samples stopped in an outage of the store or of a region, Terrace's own page stands for them, and their times are skipped.
4. A lost region, or one stalled log, never keeps an alert about no one host from beginning.

Each evaluation asks for the rule's results at all open times in one range query, and runs Prometheus's state machine from each alert's last change.
Only if an alert would change does the engine read the senders' series behind it. It then mends the recording rules between, asks again, and acts.

## What no rule can tell apart

| Two histories | Choice |
|---|---|
| A host died, or its link is cut. | Prometheus's behaviour, after the patience |
| A host stopped alone, or with 10,000 others. Its own series are the same, yet only the first should page. | One count is unavoidable. That of `TerraceDataMissing` stays. It now has the patience in which to answer. |

The study listed two more pairs, and proposed to state them as limits. Neither needs different answers.

- A cut-off engine, and the death of everything else, [differ to Alertmanager](vouchers-in-alertmanager.md).
- Most clocks jumped an hour ahead, or were an hour behind with the senders' and were set right (17.5). These do look alike. But a model reviewing the
  argument saw that in both the samples keep arriving, an hour behind, and that one page which says so is right in both. So a jump is now a break
  that lasts while the middle host's `up` advances over 2 minutes behind the clock, and `TerraceDataMissing` names it after 90 s (jump.go).
  To treat every break so was set aside: senders that are always late would be held for good after any restart. If no engine saw the jump, or no host sends
  `up`, the senders count as later than the patience, and alerts follow Prometheus.

## The options

| Option | Why not |
|---|---|
| Patch the cases once more | Three of the last patches brought a bug of their own (20.13, 20.14, 20.17). |
| A fixed offset, as Prometheus, Mimir (1m) and vmalert (30 s) offer | It slows every page, and still pages falsely for a sender that is later. |
| Fail the rule on partial data, as Thanos can | One late host of 40,000 would stop all fleet-wide alerts. |
| Wait for an agent's word | A Remote Write backlog lies in the sender, behind a healthy agent. |
| Go by the logs' headers | They show no markers, and no late queue among several. |
| Ignore a late tenth of the series | It restores prompt fleet-wide pages, and false ones. |

## The price

The prototype ran on real processes with 400 hosts, of which 4 were always 30 to 120 s late:

| Alert | 0.4.1 paged after | The prototype paged after |
|---|---|---|
| About one host that is sending | 13 s | 13 s |
| Fleet-wide, no `for` | 13 s | 128 s |
| Fleet-wide, `for: 2m` | 133 s | 133 s |

Resolves wait likewise. That was accepted knowingly. The patience is a flag of the engine and an annotation of a rule, and 0 gives Prometheus's
timing. A key in the rule would make promtool refuse the file, and a label would change the alert's identity. An install names the alerts that it slows.
Alerts about no one host that wait for an ended job (22.15) are part of this price: a job that ends with no marker is a late host.

The prototype passed its last 50 fresh seeds beside Prometheus, and caught three planted bugs. Seed 116 failed. It took the ruler from 5,949 lines
to 5,350, and the study guessed 5,400 when finished. That guess was wrong: with versions and paced mends the package has over 8,000. The gain is in fewer cases, not fewer lines.

## What the prototype got wrong

| It | So | Now |
|---|---|---|
| Took a label for mixed if any operator of the rule mixed it | `errors > scalar(limit)`, or `... and on() hour() > 8`, waited for every late host. | Each selector has its own set of carried labels (feeds.go). |
| Looked at only 16 of a rule's selectors | A wide rule could act on overdue data. | All count. |
| Let any alert over 10,000 series wait | It was slow with no late host. | The census names the late hosts, and only theirs are read. |
| Failed the rule if a mend, a read or the range query failed | With mends refused, an alert did not page in 19 minutes. A time at which the expression fails would have stopped the rule for an hour. | A failed step counts as a late sample. The results at which an alert waits are kept, in case the next range query fails. |
| Mended an alert's inputs only when the alert showed a change | An incident on a late host shows only after the mend. | Rules that alerts read are mended as live work, and the alert's times stay open for that. |
| Had rules that cannot be evaluated twice wait at each new time | Beside a host that is always late, they would never have fired. | Their patience is 0. |
| Mirrored a late page as a firing alert (seed 116) | The next engine stored `ALERTS` an interval too long. | The mirror has the true end. |
| Paged `TerraceDataMissing` for hosts that were 10 s overdue for 45 s | A store that made all hosts 25 s late raised it. | Holds still go by 10 s, since they must be known within the patience. The page needs hosts that are 50 s overdue. |
| Took a host to be catching up if the store had lately taken a write of it | Rules write a host's series too, so a dead host's own alert would have held it. | Two looks at the series itself |
| Kept only the last break, in memory | An engine that restarted just after an outage of the store would not have waited for backlogs. | Engines keep 90 minutes of breaks on disk, by log, and tell each other. |
| Gave up an alerting rule's open times at an edit of its expression, `for` or interval | A page that was waiting was lost (21.25). | Each time is judged by its own version. |
| Held all hosts while one log was stalled | A host of another log that died did not page. | [Only that log's hosts, and those of their senders](../bugs/rules/a-hung-log-hid-behind-its-takeovers.md) |
| Expanded all templates at every open time | Nine times the work | Labels are made once for a series unless they can vary, and annotations once an evaluation. |

## Wrong guesses on the way

- Restarts of a lone engine were first kept as failures of the store. Four in a row then raised `TerraceRawStoreDown`, and an engine that kept crashing
  would never have paged for a dead host. Times with no engine are now a kind of their own, and do not prolong each other's waits.
- A patience of 30 s was expected to delay a page by 30 s beside a host that is always 100 s late. It delays it by nothing, since that host's wait is
  always over. Only lateness within the patience costs time.

## What the seeded test found

`TestRulesEqualPrometheusOnTheFinalSamples` compares `ALERTS`, pages and resolves with Prometheus's on the final samples, and loses a region in half of its seeds.

| Seeds | Bug | Fix |
|---|---|---|
| 2 of about 160 | As late senders returned, the count passed through just 10 missing hosts, one of which had died minutes before. The outage's times then reached back to that death, and its alerts were held. | The times come from runs of half an outage's worth of stops. |
| 5 of 185 | An engine restarted while the aggregators were lost too. It took an old census for a count, and resolved `TerraceDataMissing`. With no census at all, it would have paged for every host. | An old census is no count. The roll call goes back to the page's start. No alert ends, and no host's begins, until a new engine has counted. |
| 1 of 185 | In a group of 2m, a late sample began an alert of which nothing showed before. It waited for the next evaluation, which a reboot put off. | A group slower than 1m looks again every 30 s while its last time is open. |
| 1 of 241 | An alert ended just as the store filled up. The next engine had that end only from the mirror, dropped it after 4 minutes though its times were still open, and paged again. Nor did it store the end. | The time of an end is kept while it is open, and an end that only the mirror has is stored. |
| 1 of 241 | `keep_firing_for` ran on through a lost region's skipped times, so the first time after them resolved the alert. | A skipped time starts it again. |
| 10 of about 850 | A group moved just as an alert ended, or as the store refused that end. `ALERTS` got a second marker, or one too late. | The next engine stores an end that the store lacks, and none that it has. |
| 1 of about 850 | An edit of a recording rule had an alert wait for the old version's hosts at times that no longer read them. | An ended version's feeds have a last time. |
| 1 of about 850 | After an outage, a group of 1m looked for the backlog only at its next evaluation, which a second outage put off. | After a break, every group looks again within 15 s. |
| 1 of 328 | An alert ended and began again while the store was full, and its group then moved. `ALERTS` lacked the end. | The next engine finds it in the open times. |

A model testing on real processes found two more. A takeover took a lost host's pending alert for firing, since its `for` had passed, so the state is now read
from `ALERTS`. And while two engines ran a group, one repeated an alert that the other had just resolved.

## What is left

- [Five later seeds failed](../bugs/rules/seeds-in-which-alerts-differ.md). In four the ruler was wrong, and in one the test's check.
- Two incidents in one wait, samples later than the patience, and the mending of `ALERTS` have [an entry of their own](incidents-that-are-found-late.md).
