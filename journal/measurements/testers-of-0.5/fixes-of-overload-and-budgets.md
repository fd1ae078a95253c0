# The fixes of 30.5, 30.6, 30.8, 30.9, 30.12 and 34.1 to 34.3

Tested on 44f6b49b, and again on 52822856 (which has the mend 6e565540). The machine's load was 150 to 480. No loss and no wrong answer was found.
lab.py and harness.py are copies of those in bugs/0.5/budgets and bugs/0.5/bucket, with other loopback addresses.

## 1. Hosts that left hours ago were measured as present (regression; MENDED by 6e565540)
P3, P6. `assignment.measuredAt` measured each agent shut down in the last day at its own last sample: 24,208 groups for 2,000.
- retired-hosts-refuse-an-install.py: the install is refused (1/1). With `running`, any later install is refused too (1/1). 0.5.0 passes both, and the control passes (1 run each).
- retired-hosts-send-a-running-query-to-raw.py: a running query that fits goes to raw (1/1). 0.5.0 and the control pass.
- After the mend all three exit 0 (1 run each).

## 2. One deployment doubles a size for an hour (regression; OPEN)
P3. one-deployment-doubles-a-size.py. Ten hosts were replaced 40 minutes ago, and stopped without staleness markers, as hosts that are switched off do.
The planner says "4,000 groups (measured)" for 2,000, charges them over the whole history (534 MiB against 212), and refuses.
2/2 on 52822856. The control (markers) and **0.5.0 admit and serve it** (1 run each). Cause: `tally.present` cannot tell a late host from one that has gone.

## 3. A host over an hour late still gets a plan admitted that cannot fit (the rest of 34.2; OPEN)
B5, P3. plan-too-large-is-admitted-for-a-host-an-hour-late.py. It is admitted with a note of "no recent series", and goes to raw once the host has caught up.
3/3; the control is refused (1/1); **0.5.0 has it too** (1/1). Cause: `measuredSpan`. 6e565540 only narrowed the manual's sentence.

## 4. A log stays with a node that can read the bucket but not write to it (OPEN, not on the list)
S2, W5. log-stays-with-a-node-that-cannot-write.py. Two of three raw nodes lose their writes to the bucket. One or two of 12 hosts then get no write
acknowledged for as long as that lasts (75 s; 110 s in some-raw-nodes-cut.py with MODE=readonly), though a sound node is up.
It shows in 2 of 3 runs, since guides are drawn at random; controls 0 of 2; **0.5.0 has it too** (1/1). MODE=readonly: 3/3 (new, 0.5.0, mixed).
With `tiers` it did not show (1 run): other clients ask other nodes, so a full cluster is less exposed.
Cause, from reading: only a node that is asked takes a log. A guide that fails to take it keeps naming the old owner, which counts as an answer, so it is never replaced.

## What held
- 30.6, 30.8 (some-raw-nodes-cut.py: 6 raw nodes, 8 logs, 6 agents; one run each). Longest stall with four nodes cut from the bucket: 12 s (0.5.0: 15). Paused: 18 s (14).
  Swallowed, with every second process on 0.5.0: 14 and 11 s. All on a bucket of 0.3 to 7 s a request: 100 and 56 s (79), and writes return sooner after it (11 s against 25).
  Read back in three runs (mixed read-only, mixed swallowed, slow): 0 of 3,520 acknowledged samples lost. The earlier runs' read-back failed by a mistake of my harness.
- The limit of files (few-files.py): 100 files and 32 agents, 3 connections shed, no write failed. I did not go far past the limit.
- 30.5 (repairs-under-pauses.py): 60 rounds of late writes under pauses and engine kills, three with a pause of 170 s, judged by own sums and `as_of`: none wrong.
  Four further runs lost their raw node while it was paused, as the shell job that had started them ended (SIGHUP in the two that recorded it). Run it in the foreground.
  Agents and the store were paused, not starved, so a repair that makes slow progress for minutes was not tried.
- 34.3: churn of whole hosts without markers (churn-of-hosts-is-admitted.py) is admitted where the same with markers is refused, but it was built and served (10 of 13.5 MiB).
- An install with an agent of 100,000 series down (large-agent-down.py) is admitted in 4.2 s and 5.7 s of processor (0.5.0: 1.2 and 0.9).
- Not tried: 30.9's throttles, 30.12, 34.1, TLS, a roll back.

## Changed tests (by reading)
- churn-of-tasks.py: sound. Only the label's name differs. Like the original, it passes on any refusal.
- TestASharedFetchEndsSoonAfterItsLastCallerHasLeft: rightly changed; same times and assertions.
- TestAnEngineThatWasAwayHandsBackAPlanWhoseNumberIsTaken: as strict.
- TestAYoungMetricThatWillNotFitIsRejectedOnceItIsMeasured, TestAPlanWhoseLargestAgentCannotBeMeasuredIsRejectedByItsBuild: same assertions, rightly adapted.
- The xfail TestAYoungMetricThatWillNotFitIsRejectedThoughItIsNeverMeasured: rightly replaced for its own scene, in which nothing is measured.
  The case in which only the large agent is never measured is still admitted, and fa161413 left it without a marked test.

## Leads
- A stand-in reads an hour of all of a down agent's metrics to measure one. A region that is down may run out of time, and then be scaled up or refused.
- `shareMeasured` is 0 if one agent is left out and the plan's metrics have no series yet, so an install before its data would be refused as blind.
- `LeftOut` counts an agent once for each shard, but is divided by the count of agents, so sizes may be scaled up too far.
- Churn is looked for only if an hour has 1.5 times the present series. Many steady series in few groups would hide it.
- The lookout may end a large upload again and again on a link that the upload itself fills.

## Since
5452f2aa adds marked tests for 2, 3 and the agent that is never measured (read, not run). Find 4 had none at 13:04.
