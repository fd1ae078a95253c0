# Three tests failed now and then, on their own races

**Found by** CI, on a machine that ran all suites at once.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `TestUpRestartsStopsAndResumes` | A 503: the store "is reading its logs" | It asked as soon as the killed store had a new process. A starting store may refuse. | It waits until the store stops refusing, and then demands all samples as before. |
| `TestAnAgentThatIsSlowToMeasureStillCounts` | A deadlock at the end of simulated time | The client asks a second replica when the first is slow, and cancels the loser. The mock aggregator slept on through that. | The mock ends with its context. 150 runs passed. |
| `TestTimesWithTooManyStraysComeFromRaw` | Status said "nothing up to T is served" | Two checks fence direct writes: the store's list at once, and the sweep later. The test knew only the sweep's words. | It takes either. |

`TestCortexAtItsSeriesLimit` failed for another reason. Its limit of 10 series for each metric also binds the markers, of which a small cluster now has more. The limit is 20.

One resume in 40 after SIGKILL once met "address already in use". That was not seen again, and its cause is unknown.

**Cost.** None: the product is unchanged.
