# A late page was resolved before it had arrived (32.31)

**Found by** a model testing the ruler's fixes. Release 0.5.0 has it too.

**How it showed.** A host was 75 s late, and had an incident of 30 s. No engine reached Alertmanager for 40 s from its backlog on. It never paged,
though Alertmanager was up during the incident.

**Cause.** A late incident that is over is shown to Alertmanager for as long as it lasted. That time ran from when the engine found it, whether or not the page arrived.

**The same mistake,** found by reading: pages are sent once all of a group's rules have run, and the time ran meanwhile. Behind a rule that took 10 s, an incident of 15 s was shown for 5.

**Fix.** The time begins only when the page is sent. It begins again for as long as delivery is failing and no Alertmanager has taken the page, and the page is then repeated every 5 s.
An engine that takes such a page over sends it at once. The wait ends an hour after the incident, like all making up.

- A page is known by its labels, relabelled for each set, and its start. The engine already kept such a receipt for each Alertmanager, and now keeps it through an outage.
- Delivery is failing while each Alertmanager of some set has failed its last request, or has not answered for a second, and for 10 s after.
- If another incident of the alert follows, the rest before it likewise begins once an Alertmanager has taken the resolve. The second tester had two incidents page as one, as they do in 0.5.0.
- A punctual alert fares as in Prometheus.

| Option | Outcome |
|---|---|
| Wait while any set is lost | Argued. A broken Alertmanager for tickets would delay resolves at the one that pages, and the pages behind them. |
| Wait until the page is taken | Argued. One that relabelling drops would be kept for the whole hour. |
| Know a page by its rule's link and its start, which relabelling leaves alone | Tried. A second tester lost the page again: beside a punctual host with the same incident, and beside a rule with the same expression for another Alertmanager. |
| Leave the next engine to send it with its next evaluation | Tried. It was shown for 1 s of 15. |

**Tests.** `TestALatePageOutlastsAnOutageOfAlertmanager`, `TestALatePageThatNoAlertmanagerTookIsSentByTheNextEngine` and `TestALatePageWaitsOutASlowRuleOfItsGroup` fail without the fix.
`TestALatePageIsNotMistakenForAnotherWithItsExpressionAndStart` fails if pages are known by their link.
`TestALateIncidentWaitsUntilTheResolveBeforeItIsTaken` fails without the wait for a resolve. That tester's three scripts each got their pages after these changes.
Four more in `undelivered_test.go` bound the wait. The tester's script lost the page before the fix, and got one page after it, in one run each.

**Cost.** During an outage of Alertmanager, late pages are sent six times as often, and keep their memory. After it, an incident that follows a late one may wait 20 s more, while Alertmanager still has the first as firing.
Engines do not share what was taken. So one that takes a group over during such an outage shows a delivered page again, which pages twice if it had expired.

**What is left.** A page that is routed to two sets counts as taken once either has it.

**Open, as 32.34.** A later tester found that the second of two incidents never pages, if Alertmanager is away when the first one's resolve is due. The first must have paged on time, or the group must move meanwhile.
Only a late first incident is waited for (`replay.go`), and an engine with no receipt takes the resolve as delivered. No fix was tried. The script is `two-late-incidents.py`.
