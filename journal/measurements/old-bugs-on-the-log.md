# Old bugs, tried on the log

The [log store](../../docs/concepts/store.md) replaced the mechanisms that had fixed most bugs of earlier releases. To see whether those bugs came back, their reproduction scripts were run again.
The scripts drive real processes. They number the bugs from K1 and N1, and 147 of them belong to such a number: 137 of those held at 8b12857.

Each ran once in its final form, on a store in a folder with one log, at a load of 25 to 140 on a shared machine. None ran on a bucket.

| | Of the 147 | Of all 240 |
|---|---|---|
| Hold unchanged | 46 | 114 |
| Hold as adapted copies | 62 | 71 |
| The fault can no longer happen | 22 | 26 |
| The promise has ended | 4 | 4 |
| Fail | 3 | 5 |
| Not run | 10 | 20 |

No script found a wrong answer or a lost sample without a warning. Eleven scripts of restores, clones and backfills also held with four logs.

## Those that failed

This is the state at the run, before any fix.

| Bug | What happened | Cause |
|---|---|---|
| New | With an agent of 1,200 sources paused, each named in 15 kB, `count(up)` left summaries. | An aggregator grouped sources by count alone, so its stand-in's read named 18 MB of them. The store takes 16 MiB. |
| N51 | After a backup from before the upgrade was put back, the cluster did not start. The `--replace-store` that it named worked, and no sample was lost. | Each upgrade makes a new store id. |
| N55 | Status did not name the ending certificate of an agent that had never written. | Controllers know agents only from the log. |
| N56 | A zoomed range was raw just after the first write, and came from summaries at the next look. | `terrace wait` returned before the controller had measured the scrape rate, which it does after 5 s. That code has not changed. |
| None | Remote Write's content negotiation is incomplete. | It failed before the move too. |

## Promises that ended

- N29, K3, three scripts: another value can take a lost sample's place until its agent has sent it again. The two that were run show that, and their answers warn.
- N27, one script: a restore's warning no longer clears itself.

## Faults that can no longer happen

| Bugs | Scripts | Why |
|---|---|---|
| K5, K9, N22, N28, N31 to N35, N49 | 12 | They need Cortex's rings, replicas, two write-ahead logs or settings. |
| N40, N48, N50, and two with no number | 6 | Controllers keep no disk, so no catalog is abandoned or set aside. |
| N50, K38, and two with no number | 4 | Controllers have no members, votes or links to each other. |
| N23, N38, K32 | 2 | Earlier releases no longer run beside this one. |
| N5 | 1 | Agents neither claim nor release sources. |
| N54 | 1 | Nodes have no credentials for a gateway before the store. A bucket's were not tried. |

## What the copies change

Most only drop a controller's `--cluster`, or use other loopback addresses. Blocks come in by `terrace import`, limits answer 400, and six scripts give Cortex's input to Terrace's store.
Scripts that make a gap ask with `draw=true`: otherwise its 2 minutes of refusals pass for a right answer.

**A script can pass because its fault missed.** Three would have, and a fourth could not set its scene:

- Nodes dial the address that a log's owner advertises, so a relay in `--raw-url` cuts nothing (N37, N59, and a dead connection). The copies advertise the relay, or use a firewall. The dead connection then cost 15 s, and 29 s with certificates, where it had seemed to cost none.
- N41 put back files by names that no longer exist.

N23 first seemed to be back: an emptied agent sent again 32 of 40 lost samples, and answers warned. An agent now fetches only what it is asked for, and the engine still had its panes.
With those emptied too, it fetched and sent all 40. So an emptied agent is no longer a second copy of its last 50 hours.

## Not run

Of the numbered bugs these lack a script's run: N1's block that cannot be deleted, N35's long outage of controllers, K51, one script of K54, and the Cortex forms of K1, K41, N21, N23, N49 and N64.
N42 takes 2 hours. The faults that were adapted were not tried on an earlier release, so only their originals are known to show each bug.
