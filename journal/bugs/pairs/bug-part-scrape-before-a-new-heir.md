# A dead leader's part of a scrape tore a histogram (14.6)

**Found by** a model testing the fix of [3.2](handover-by-series.md). No release had it.

**How it showed.** One replica started, and the other was killed between two requests of its last scrape. For an interval, a histogram had buckets of both.

**Cause.** A new heir's term cannot begin before its first scrape. So the old leader's last scrape was shown, and the heir's whole one was dropped as its repeat.

**Fix.** The old leader's last round is left out if the heir has one within half an interval. Other repeats still lose the later sample, since always dropping the earlier one had made gaps.

**Test.** `TestANewHeirsFirstScrapeReplacesOneThatCameInPart`, seen to fail without the fix. The cost was not measured.

**What that fix left.** The last scrape was still shown if the heir's first was over half an interval later. So was a scrape before the last, which 0.4.0 left out within half an interval of the heir's first.
For that reason `TestAnHeirThatLeadsFromItsFirstScrapeAddsNoSample` and `TestAnHeirThatReachesLessHidesOnlyTheDeadLeadersLastScrapes` had been changed to expect that.

**The second fix.** Where a dead leader's heir cannot lead from minutes before, any of the old leader's rounds gives way to the heir's same round. Both tests have their expectations of 0.4.0 again, with which they failed before.
A histogram's [partial rounds](bug-late-queue-tears-a-histogram.md) just before a term are left out even if the heir has no such round: `TestADeadLeadersPartOfAHistogramIsLeftOutBeforeANewHeirsFirstScrape`.

**Cost.** An heir that cannot reach a target hides up to one more of the old leader's scrapes. In 10 runs of that story of the oracle, gaps rose from 27,362 to 27,432.
