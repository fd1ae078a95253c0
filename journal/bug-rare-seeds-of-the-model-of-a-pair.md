# Two seeds of the model of an HA pair still fail

**Found by** running `TestATargetLooksAsOnOneOfTheServers` with `-seeds 36`: 2 of 960 runs. **Not fixed.**

| Story | How it shows | Cause |
|---|---|---|
| "scrapes fail now and then", seed 36 | Both servers fail a scrape, 2 s apart. A histogram ends at the first, and a counter of that target at the second. | By reading: a marker of the other replica's failed scrape takes only its own histogram. |
| "the agent is upgraded", seed 39 | The lead goes to the other replica at the upgrade, and one of its scrapes is stored in part. | The rest had been [dropped before the restart](bug-scrape-torn-across-a-restart.md). Why the lead passed was not traced. |

**Test.** `TestTheModelHoldsInItsRareSeeds` in `internal/role/agent/replicas` is marked as expected to fail.
