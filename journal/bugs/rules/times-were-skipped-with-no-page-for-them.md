# Times were skipped with no page to stand for them (32.19, 32.20)

**Found by** a model testing rules beside a real Prometheus.

**How it showed.** Half the hosts were silent for 40 s, or one missed a scrape while the engine or the store restarted. An incident in the next 2 minutes never paged, and nothing else did.
An incident on a sum, while no engine ran, was lost because another host died then.

**Cause.** Every outage and break had its times skipped, and 2 minutes more. But an outage pages only after 50 s, a break of the store after 55, and a time with no engine never.

**Fix.** Times are skipped like that only for a fault that pages. An outage that may yet page has alerts wait.
In any other break a time is skipped only while the alert's own host, or all that it reads, has stopped.

**Set aside.** To skip nothing in those breaks would page for every host after a whole site has been down, engines and all. Prometheus, which would have been down too, does not.

**Tests.** `TestAnIncidentJustAfterADeployPages`, `TestAMissedScrapeInAShortBreakLosesNoPage`, `TestAHostThatDiesWhileNoEngineRunsLosesNoOthersPage`.

**Cost.** A short deploy now pages for alerts on absence or low rates, as in Prometheus. So can a time with no engine in which only some hosts stopped.
