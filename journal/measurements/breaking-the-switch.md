# Breaking the switch

The roles had just been rewritten onto the log store, and their tests were written with them. This is a check from outside, on real processes, with an oracle that shares no code with Terrace.
It found five bugs. All are fixed, and each script then passed. The scripts are not in the repository.

## Method

**A record.** Each sample's value is one bit of its time slot, so `sum_over_time` names exactly the samples that it counted. An answer must have every sample that was acknowledged
before its `as_of`, and none that was never sent. A gap's warning excuses a hole, and nothing else. A sample is excused only if the store went back past it and it was written directly, or its agent's disk was spoilt.

Eight hosts write floats, native histograms and staleness markers. One moves between agents, one has two writers, one writes directly, and one is an HA pair. A ruler writes the other seven.
About one write in twelve is late, and a quarter of the requests give up after 10 ms, which can leave them in doubt.
Faults are kills, pauses, failing disks, emptied, old, damaged and cloned disks, installs, and a paused bucket. The store goes back to a backup or a snapshot, often several times in a row while nodes are away.

**A comparison.** Rival values, changes of type, replicas that disagree and imports have no simple oracle. So a second program mixes them with losses, and compares summaries with the store at each rest.
The store must also have all that an unharmed agent took.

## Promises checked

| Promise | Result |
|---|---|
| An acknowledged sample is kept, and comes back after a loss while its agent has it | Bug 2 |
| An answer reflects every write before `as_of`, counts nothing twice, and otherwise warns or is refused | Bugs 1 and 3 |
| `as_of` is within `max_lag`; a healthy answer has no warning; a good write gets 2xx or 503; a refusal is a 503 | Held |
| Panes from before a loss are not served after it, also when a generation's number comes again | Held |
| An admitted install survives a change of leader, and `terrace wait` returns once it serves (50 installs) | Held |
| `plan rollback` brings back a plan that a restore lost | Bug 5 |
| `clear-gap` lists what has come back | Bug 4 |
| An agent with 6,000 hosts and 50 hours mends them while it is stopped six times, also into a store with other logs and source labels | Held |
| Summaries equal the store when the retention is lowered, raised and restored | Held |
| `terrace up --tls` on a bucket survives kills and restores, and refuses a drill's copy until `--replace-store` | Held |

## Counts

A bucket is MinIO, with 4 logs and 3 raw nodes. Commits are as they were before the switch reached main. The machine's load average was 20 to 160, on 32 cores.

| Commit | Store | Faults | Times the store went back | Samples | Answers | Points | Refused |
|---|---|---|---|---|---|---|---|
| ab7a871d | Folder | 11 | 9 | 25,854 | 1,838 | 256,587 | 281 |
| ab7a871d | Bucket, one agent dead | 18 | 6 | 25,777 | 1,609 | 225,560 | 168 |
| 3c43ecfa | Folder, one agent dead | 14 | 16 | 28,061 | 1,868 | 260,316 | 1,441 |
| b70f8c14 | Bucket, one agent dead, small nodes that cut blocks | 72 | 42 | 53,694 | 10,160 | 1,363,766 | 2,192 |
| 7423a0e3 | Folder | 13 | 15 | 27,500 | 2,285 | 301,609 | 779 |
| 36a75745 | Folder, one agent dead, with requests that agents serve | 17 | 8 | 27,948 | 2,367 | 318,680 | 723 |
| 39b6b633 | Folder, one agent dead | 12 | 10 | 24,712 | 1,235 | 166,374 | 471 |
| **39b6b633, the last** | Bucket, with requests that agents serve | 18 | 12 | 26,488 | 1,759 | 236,601 | 617 |
| All | | 175 | 118 | 240,034 | 23,121 | 3,129,493 | 6,672 |

No sample was lost that was not excused, and 9,156 slots were excused. One answer had a hole and no warning: the store's own API gave it just after a snapshot, which is limit A.
The oracle saw holes in 235 answers that warned, so it can see them. The fourth and seventh runs were stopped to free the machine, before their last comparison.

The comparison had 58 rests, 2,150 answers and 837,226 points, after 49 restores or snapshots, 3 replaced stores, 19 damaged objects and 24 spoilt disks. None differed.

## Bugs

None came from the records' faults. Four came from reading a promise and asking what its mechanism leaves out, and the fifth from a random run of installs and restores.

| | Trigger | What happened | Fix |
|---|---|---|---|
| 1 | A disk snapshot loses an import of old samples | The gap began 106 hours back, so the hole had no warning | A gap for lost records has no start |
| 2 | `repair-block`, and `clear-gap` before the agent's next call | The agent never sent its samples again. The store gave 0 and summaries 30, with no warning. | Agents also mend cleared gaps |
| 3 | `--replace-store` while an agent is away | The new store had no gap, and answered 1 for 11 | It gets one |
| 4 | A ruler's agent mends one sample of a host | `clear-gap` called the host mended, with 100 of 101 samples missing | It gives counts and times |
| 5 | Two restores in a row | The restaged plan replaced the lost one on the engines, and `plan rollback` staged an older one | The lost plan is kept |

## Wrong guesses

- A raw node seemed to crash while paused, with nothing in its log. Another paused node later ended by SIGHUP as its shell exited, and the first had died at such a moment too.
- Warnings after `clear-gap` looked false. The gaps were of further lost epochs, which a node that had been away shows when it returns. The recorder now clears those too.
- Prometheus's own warning about counter resets in the test's histograms was taken for Terrace's.

## Left open

- An agent that learns of a restore from one log does not ask its other logs before its next write to them, or its next minute. A gap that was cleared after 5 s left 5 of 168 samples missing with no warning,
  and the same test was whole once it waited. `clear-gap` says to wait until no agent is late and the counts stand still, but such an agent is not late. Nor is one that a replaced store has never met.
- After a clone with the same id had stopped, `terrace status` named the running original as late. This was seen once, and not traced.

## Not checked

Power cuts, wrong clocks, cut links, several regions, scraping, upgrades, memory budgets, sketches and their bounds, `sources_behind`, whether each refusal had a cause, snapshots of a bucket,
two running copies of a store, any bucket but MinIO, and anything that needs hours to pass, such as the 51 hours of journals and headers.
