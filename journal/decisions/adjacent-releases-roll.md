# Adjacent releases roll, from 0.5.0 on

**Problem.** Every upgrade so far stopped the whole cluster, and none could go back without a restore. At 40,000 hosts a stop is hours of work with no alerts.

| Promise | Outcome |
|---|---|
| Every call stays compatible | Each release so far has renamed its calls for panes. It would need two protocols at once, and code only for old programs. |
| Only the store's calls and formats stay compatible | Chosen. Summaries are a cache of the store, so stand-ins can do the work of any call that is gone. |
| Nothing | The state until now |

The cost is that at most half the fleet needs stand-ins for a while, and that engines may refuse while the core has two releases.

**Testing a promise that has no earlier release yet.** Rolling from this source to itself would pass whatever the code does. So the test builds the most different neighbour that the rules allow:
this source with every call renamed that may change. The history checker records clients through 13 steps, there and back, with four killed owners and two rollouts.
A second case rolls from the previous release once there is one, and a test fails if the version rises and none is named.

**What it found.** The first run failed in every step in which engines and raw nodes differed. An engine took the 404 for `raw/panes3` as a log that had moved, and asked again until the query timed out, after 22 to 30 s.
The manual had said that a node of another release "refuses" a call, and nobody had tried what the caller then does. Such a call now fails at once, and the engine reads the samples itself.
A 404 for any other call still means that the owner is elsewhere, since another role may have taken its address.

The second run, of the same seed on a busy machine: 10,658 answers right, none wrong, and 204 refused where a fault allowed it. The slowest took 11 s. All 533,632 acknowledged samples were read back, and no write ended in a 503.

**Not tested.** Both builds have the same formats, so the rule that a reader ships before its writer is tried only from the next release on. The test has no certificates, no rules, and one role on each machine.
The stand-ins for half of a large fleet are not measured: for 400 hosts they took 2.4 times the processor time.

Releases are shown by the metric `terrace_build_info`, and not in status. Agents report to no controller, and status is least at hand while the core has two releases.

As a check of the test, `-from` the binary of 0.4.1 fails at the first takeover: the earlier raw node cannot read the log's new format.
