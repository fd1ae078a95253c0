# A storm of alerts took an engine past its ceiling (6.2, 4.14)

**Found by** a model testing overload, and one testing rules.

**How it showed.** 40 rules on 10,000 pods took an engine to 953 MiB of 512. It then refused every query, and the install that would have ended the storm.

**Cause.** Only a rule's query was charged. Its alerts, their expansion and the mirror had no limit in bytes.

**Fix.** Alerts have a fifth of the ceiling, and the mirror a twelfth. A rule expands one alert at a time, and reserves as it goes. After 32 it reserves for all,
since rules that grew side by side would all run out together. A rule that does not fit begins no alert, its old ones still end, and `TerraceRulesFailing` fires at once.
A rule over its `limit` is treated the same way (4.12). Results and lists of alerts are charged, and a list that lacks a live engine's part is refused.

| Option | Why not |
|---|---|
| Charge alerts to the account, as requests are | They would fill it to the level at which queries are refused, and stay. |
| A budget for each owner | One owner's storm would silence that owner's other rules. A rule must leave half its own size free instead. |

**Test.** `TestAStormOfAlertsStaysInItsRoomAndPages`, `TestARuleOverItsLimitStillResolves`, `TestTheListOfAlertsIsWholeOrRefused`.

**Cost.** Alerts past the room do not page. While an Alertmanager takes over a second a request, long annotations are repeated as they were last sent, so that the queue shares them.

**Left.** The series that recording rules keep between evaluations have no limit.
