# Faults paged for hosts that were well, and a rename lost a page (32.18)

**Found by** a model that read the journal's costs, and one that tried the system as a user. All four cases were reproduced in the ruler's own world, and not on processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One log stalled, every sender stopped, and `absent_over_time(up[1m])` paged. | A log's stall held only the alerts about a host. | It also holds an alert that has no series left. | `TestAStalledLogThatStopsAllAnAlertReadsDoesNotBeginIt` |
| The clock jumped in a fleet with no `up`, and every host paged. | Only `up` showed that hosts were behind the clock. | Without any, their other series do. | `TestAClockThatJumpsPagesForNoHostThoughNoneHasUp` |
| A restore raised `TerraceDataMissing` for 15 s. | It was too quick to count as a break, and had lost the hosts' last samples. | That alert stays as it is for 2 minutes after a gap appears. | `TestAQuickRestoreDoesNotPageThatHostsHaveStopped` |
| A rename lost a page that was waiting. | The new rule begins at its own first time. | It also judges the old rule's open times, and sends what has not paged. | `TestAWaitingPageSurvivesARename` |

**Set aside.** To give the new rule the old one's times would store its alerts twice for those, and page again for what was over.

**What is left.** A jump of the clock that no engine sees looks like hosts that are all late. An alert that reads over 10,000 series cannot tell that none is left.
After a rename, a page is made up for 4 minutes back, and only if its whole `for` lies in the open times.
