# Whose word ends a doubt, and what the witnesses of a loss know (28.1, 29.4, the rest of 2.5)

**Problem.** [Only a word ends a doubt](only-a-word-ends-a-doubt.md), but the store believed any word. An agent that lost its disk with the store
knew of no lost sample, and said that it owed nothing. A tester's query then got 1 of 101 samples. And an agent that the backup did not
list for a host reserved nothing there, so a second value could take a lost one's place.

## Which copy may speak

| Option | Outcome |
|---|---|
| An id for each disk, in every record | Not built. It changes records, roll-ups and packed rows, and still does not say whether a new disk was refilled. |
| The first position that the copy got from each log | Dropped on paper. Agents call only the logs that they use, and a position that one restore took stays lost at the next. |
| The time at which the copy began, by the store's clock, against a deadline on the roster | Chosen. It is one number on each side. |

The deadline is the last time up to which the log has kept every record. A replaced store gives a later one: the earliest time at which
the agent stopped writing a source, since an emptied agent refills only what it writes.

**A wrong guess.** We first doubted every copy that began after the deadline. But the history checker demands that a refilled agent mends a snapshot by itself, and it is right.
Such an agent could not know of the hosts that had ended before it lost its disk. So it now *recalls* them: it asks the log once, and refills those too.
It asks only the logs in which it has met its own earlier records. Asking all would give each raw node a connection from the whole fleet when all agents are emptied.

**Old disks.** A disk that has gone back looks like an agent that was down. The agent lists its absences, and a witness's record inside one shows the difference.
The first version left out the first 75 s, so that an agent killed during a write need not be given up. The review called that a choice, and it is gone.

**A doubted agent still reserves.** At first it reserved nothing, since nobody would resend. A tester then got second values in for all six emptied agents (29.4).
Its disk may turn up, so it now reserves as a silent one does, also against its own writes. Each write carries the copy's times, since one can come before the agent's word.

## Witnesses

| Witness | What it gives |
|---|---|
| The replaced store, if all of it can be read | Every agent, its sources, its last write, and the samples that lay in the future |
| An aggregator, when it drops a shard whose history is lost | The same, up to its last round |
| Neither, after a restore or `--replace-store` | All backlogs wait until an admin clears the gap |

We argued that holding all backlogs stops fresh samples, since senders keep their order. The review answered that a 503 is right in both histories, and that the price had been accepted.
An admin is at work during a restore, so we pay it there. Three tests on real processes had to change for it: they wrote a backlog before clearing the gap.

After a snapshot or lost segments nobody may be there, and a hold would stop every sender until its queue drops samples. We do not hold then. That is [limit A](../../docs/known-issues.md#five-limits), and a choice.

## What the simulation found

- Seed 33 with restores: an agent that crashed before it had saved its copy's start passed for an emptied one. The first answer of each run now causes a checkpoint.
- Seed 12: a sound agent was doubted for another writer's record that it had not yet read. Only a record from before the copy began counts now.
  The simulation found this only because it demands a fault behind each call for an admin.

**Tests.** `refill_test.go` and `places_test.go` in `internal/role/agent`, and `authors_test.go` in `internal/role/aggregator`.
