# A host that was far behind defeated `for` (32.21)

**Found by** a model testing rules beside a real Prometheus.

**How it showed.** A host was always 3 minutes behind. One bad sample paged an alert with `for: 90s` after 5 s.

**Cause.** By the lookback, its newest sample showed at all 2 minutes of open times. Its next was overdue by more than the patience, so each of those counted.

**Fix.** While a series is that far behind, a change at a time that was judged before and had none counts only once that time closes. Each time then sees one sample, as in Prometheus.

**Set aside.** To make every change wait until its time closes would put off a dead host's page by up to 2 more minutes.

**A wrong guess.** At first any series that was that far overdue counted. A new tester found that a pod which had ended 10 minutes before put its host's page off from 22 s to 126.
Now the lookback must still reach the series, and it must be seen to advance within its interval.

**Tests.** `TestAHostThatIsFarBehindDoesNotDefeatFor`, `TestASeriesThatHasEndedDoesNotDelayItsHostsPage`.

**Cost.** For 5 minutes after a series has stopped with no marker, an alert over it that only late samples show waits for one more scrape.

**What is left.** An alert on a recorded series keeps more times open, and those past the patience count at once. So a host that is behind by more than the patience and the `for` together
can still defeat it, as the marked `TestAHostThatIsFarBehindDoesNotDefeatForThroughARecordedSeries` shows.
To skip those times would lose the pages that only a chain's mends show. By reading, so can a host whose bad sample arrives just as the group moves.
