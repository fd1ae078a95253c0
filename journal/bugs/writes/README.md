# Bugs: writes, scrapes and quotas

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [A flood of host names kept real new hosts out (1.17, fixed in part)](a-flood-of-names-kept-hosts-out.md)
- [A restart let each log admit a whole quota again (12.1)](a-restart-multiplied-quotas.md)
- [A restart refused a team that was under its quota (21.7)](a-restart-refused-a-team-under-its-quota.md)
- [A blank `regex:` dropped every sample (1.7)](blank-regex.md)
- [A busy agent answered good writes with 413 (1.4)](busy-agent-answers-413.md)
- [A large write was read in part (13.10)](large-write-was-read-in-part.md)
- [Old OTLP senders got 200, and nothing was stored (1.12)](old-otlp-senders-stored-nothing.md)
- [A blank quota was 0, and `250.000` was 250 (7.7)](quotas-were-misread.md)
- [A reload that relabelled series left doubles and holes (9.8)](reload-doubled-relabelled-series.md)
- [Removing the last scrape job kept an agent from starting (9.10)](removing-the-last-job-stopped-the-agent.md)
- [The scraper's spool trusted a second sync (7.9)](spool-trusted-a-second-sync.md)
- [Each change of owner let a team further past its quota (7.7)](takeovers-let-teams-past-their-quotas.md)
- [Waiting scrapes were dropped after their target had moved (21.6)](waiting-scrapes-dropped-after-a-move.md)
- [Writes within the limits got a 413 (7.6, 9.4)](writes-within-the-limits-got-413.md)
- [An agent's own limit on sources answered 429](bug-429-for-an-agents-limit.md)
- [An agent's `--disk` deleted nothing](bug-disk-budget-deleted-nothing.md)
- [An agent whose clock was days ahead deleted its samples](bug-clock-ahead-aged-samples-out.md)
- [A killed agent forgot the times of its scrapes](bug-killed-agent-forgets-scrape-times.md)
- [One scrape that could not be stored held up all others](bug-one-scrape-stalls-all.md)
- [Scrapes that had been overtaken were dropped after another restart](bug-overtaken-scrapes-dropped.md)
- [A reload left the old series live, or was applied though it failed](bug-reload-leaves-series-live.md)
- [A reload that added the agent's own `host` ended live series](bug-reload-that-names-the-agent-ends-series.md)
- [A power cut took all the scrapes that waited behind slow writes](bug-scrapes-behind-a-slow-write-not-synced.md)
- [A large scrape vanished with its `up`, and others were dropped where a retry would have stored them](bug-scrapes-dropped.md)
- [A target behind a Unix socket was scraped over TCP](bug-socket-target-scraped-over-tcp.md)
- [A clean stop on a nearly full disk lost the scrapes that waited in memory](bug-stop-on-a-full-disk-loses-scrapes.md)
- [`rate_limit` made senders drop samples](rate-limit-dropped-samples.md)
- [A backlog of ended pods kept new ones out (31.24)](a-backlog-of-ended-pods-kept-new-ones-out.md)
- [The chart scraped port 80 of each container with no port (bug 33.10)](chart-scraped-port-80.md)
- [A drained node's pods counted for five more minutes (bug 33.11)](drained-nodes-pods-counted-for-five-minutes.md)
- [A mistyped selector passed a reload, and ended all of a job's scrapes (bug 33.12)](mistyped-selector-ended-all-scrapes.md)
