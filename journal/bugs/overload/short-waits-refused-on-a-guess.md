# Quick refusals under overload turned away queries that would have had their turn

**Found by** CI: the upgrade from 786a945 on Cortex had 9 of 1,378 queries refused as "overloaded".

**How it showed.** Between the upgrade of engines and that of aggregators, planned queries go to raw. On a busy machine some were refused within a second, since "earlier queries may take 3.5 s".

**Cause.** A fix for storms that timed out. It guesses that unfinished work needs ten times what it has had, and refuses what would then miss its deadline. A planned query whose summaries are away
waits only 5 s, so one read of half a second made the guess fatal.

**Fix.** Guesses apply only to queries that would wait for over 5 s. The others learn as quickly by waiting. The upgrade test now also has the machine to itself in CI, as the other suites in real time do:
with two releases it runs six clusters.

**Test.** `TestAShortWaitIsNotRefusedOnAGuess`.

**Cost.** In a storm, such a query is refused after up to 5 s, and not 1 s.
