# One harness for real processes

## The problem

Four harnesses started processes and harmed them: the rig under `terrace-fleet`, the fault tests, the history checker and the soak.
There were four ways to start a node, two to wipe a disk, two to restore one, and two hosts behind two balancers. The history checker's
nodes lived in test files, so nothing else could run a node on its own binary. The upgrade test needs just that.

## Options

Neither loser was built: each fails a check that exists.

| Option | Why not, or why |
|---|---|
| Everything under `terrace up` | It restarts a dead node at once, and on one binary. The history checker keeps nodes down, and the upgrade mixes binaries. |
| Every node run by the test | The soak also measures `terrace up` for leaks, and `terrace-fleet run` is meant to use only what a user does. |
| One `Node`, with two supervisors | Chosen. A supervisor only signals and restarts. Faults on a process or a disk are written once, above that. |

The schedules stay apart, because they are what differs. The history checker makes one fault at a time and requires all else to go on.
The soak overlaps them for an hour. Both use the same hosts, diary and judge.

## What the new faults had to work around

- **The checker knows one true history for each host.** Which of an HA pair's samples are kept is Terrace's choice, so a pair has its own judge. Its second
  replica stamps a second later with a value a second older, so keeping both of two close samples shows as a reset.
- **A write straight to the store has no acknowledgement from Terrace.** It is recorded as acknowledged once every engine agrees with raw, which must be within
  5 minutes. Before that the checker takes it as in flight.
- **The first scrape fault failed for the wrong reason.** The scraped target's `up` joined the dashboard's `sum(up)`. Those panels now select the hosts' own, in that cluster only.
- **A dashboard sends too few raw queries to see a short hole.** So after a restart at once, each engine is also asked for the lost samples every 20 ms.

## The faults against 786a945

One run each, with seed 1 and `-released`, on ten hosts of 200 series.

| Fault | What failed |
|---|---|
| The embedded store restored | 55,554 of 541,752 samples were still missing after 5 minutes. |
| Cortex loses the end of its logs, under a busy and an idle agent | 50 wrong answers of 1,600 in the two runs. Against my guess, no sample stayed lost: the agents' audit resent them within 33 s. |
| One of three rings does, under a paused agent | 53,781 of 563,860 samples were still missing after 5 minutes. |
| The embedded store restored and restarted at once | Every engine answered that the lost host had no samples. |
| Every controller's disk full | The catalog was discarded. With only the leader's disk full, nothing failed. |
| A new host, a known one, or a past, straight to the store | Summaries were 2 to 3% short after 5 minutes. |
| Scrapes through an outage | Those of the outage never reached the store. |
| No source label | Wrong counts, and second values were taken. |
| A stopped or a running agent cloned | 284 and 292 wrong answers. |
| An HA pair | Every series was there twice. |
