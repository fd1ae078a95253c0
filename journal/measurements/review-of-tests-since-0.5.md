# A review of the tests that changed since 0.5.0

A model that had not written the changes compared the tests and the limits at 7cd8f19c with those of 5524e0d2. Another made the corrections.

## Made strict again

| Test | How it had become weaker | Now |
|---|---|---|
| The history checker, in `test/faults/trial` | It took the warning that counts may be too low during any fault that harmed any node. | It takes it only while an engine, a raw node or the store is harmed, or no pane is built. An aggregator's fault excuses it only within a minute of such a fault, since a new engine has no report to go by. An agent's or a controller's never does. |
| `TestTheQuickScriptsStillShowTheirBugs` | It skipped a script whose set-up failed, and took any exit code of 1 for the bug, as from a failed import. | Both fail it. |
| `TestAFeedCarriesTheLabelsThatNothingMixes` | It skipped the feeds of recorded series. | It states each, with its labels. |
| The same | It no longer asserted that a pattern leaves `by_host` out. | A sender may write that name, so the read now leaves out the rule's series, and not the name. No test had checked that in the engine. `TestTheRulerLooksForLateSamplesOnlyInWhatSendersWrite` does, and fails without it. |
| `TestAStepThatFailsDelaysAPageByThePatienceAtMost` | Its case of ranges also refused old times. | Both cases run, with the same bounds on the pages. With only ranges refused the rule must show no error, where it once had to show one: it now evaluates the times one by one. |

The warning itself stays, since counts need not be known before `as_of` moves. The checker's bounds on the counts hold for a warned answer too.

No correction showed a fault in the system. The history checker made eleven kinds of fault in a folder, on two cores of a busy machine, and all 13,043 answers passed.
Among them were an aggregator that was killed, paused or isolated, a killed merger, a paused and a cloned agent, and all controllers killed. One cluster on a bucket passed a paused owner, a killed merger and a return of some logs. The soak was not run.

## Left as they are

| Change | Why |
|---|---|
| `Lasting`, in the ruler's test of the patience, must page 100 s late, where it had to be prompt. `cost-of-mending.py` waits up to 120 s more. | It is the price of 32.15: a pending alert waits for late samples before it fires. |
| docs/guarantees.md lets `sources_silent` be too low if the answer warns. | The promise had an open bug in that place, and the count was then too low with no warning. |
| The upgrade stage has 30 minutes, where it had 20. | It has a sixth release to start from. |
| A planted bug gets up to 80 seeds, where it got 17. | Its tries used to share most of their seeds. A bug may now be caught more rarely, and still pass. |
