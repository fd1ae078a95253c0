# A dated answer takes a panel back in time (bug 33.6, open)

A model that checked clients' records found it. The aggregator was down for 100 s, so a panel came from raw. The raw node was then killed, and the next refresh was 95 s older, with the warning of its age.

**Cause.** A dated answer comes from summaries alone, and has no floor.

The options were argued from the code and its tests. None was built.

| Option | Outcome |
|---|---|
| Refuse below the panel's floor | The floor expires after a minute, and the panel then goes back all the same. |
| The same, with a floor that lasts | One raw answer just before an outage blanks the panel for all of it. While a cluster catches up, a panel that is granted one raw read is refused at its next refresh. A graph is promised its steps. |
| Keep each panel's last raw answer, and give that again as a dated one | It keeps both promises. But an answer from raw is promised to have no lag, and only one from summaries may be dated. So it needs a change of the API, and memory for whole answers. |

The last looks right. `TestAPanelDoesNotGoBackInTimeWhenItBecomesDated` is marked.
