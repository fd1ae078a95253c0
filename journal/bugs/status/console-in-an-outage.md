# The console said false things in an outage (5.15)

A model testing the console saw these in a browser.

| It showed | Cause | Now |
|---|---|---|
| "No controller answers. Queries and writes go on", with the store down | One text for every `unavailable` | The store's own error |
| "This engine did not answer", with the controllers down | The console gave up at 15 s, and the engine at 15.5 | It waits 20 s |
| Plan and Series did not say that writes had stopped | Each page had to add the notice | They say so |
| "Firing 0" for a group whose engine was paused | Unknown counted as none | "unknown" |
| "has not answered for 7s" after 85 s | A probe's limit, stated as the outage's length | "7s or more" |
| "History held 0%", "No aggregator in use" | Both count only what is up to date | The labels say that |
| More "active series" than `count` gives | Only a hover said that it is the last hour's | The label says so |
| `vector(1)` as a built-in alert's expression | A placeholder, which the API needs | "built in" |

**Test.** `TestAGraphSaysThatTheStoreTakesNoWrites` checks the first and third rows, and was seen to fail with the old bundle. `TestOwnersAndTheirRules` checks the last. The others have no test.
