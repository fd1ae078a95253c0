# Review of the tests that moved to the log store

A fault test may not be loosened to pass, and one of a deleted mechanism must become one of the same fault on the new.
The move removed 579 test names, so a reader who wrote none of it compared the suites before and after.
The method was to read the differences of the end-to-end suites, and to compare the lists of tests, faults and planted bugs.
The deleted unit tests were judged mostly by their names.

## One bug in the product

The old client's test of a firewall that forgets a connection had no successor. With certificates, all calls of a node to a raw node
share one connection. The old client pinged it after 5 s and closed it 5 s later. The new one took the settings for calls between other nodes.

| Ping after, and wait for the answer | Calls stall for | |
|---|---|---|
| 20 s and 10 s | 30.0 s | As found |
| 5 s and 10 s | 15.0 s | Chosen, for calls to raw nodes alone. A slow store loses its connections no sooner than before. |
| 5 s and 5 s | Not measured | An overloaded store would get a handshake from every agent. |

## Checks that had become weaker

| Finding | What became of it |
|---|---|
| The history checker took any answer that warned of an unmended gap, and checked nothing more. Before, no warning excused a value. | Its generation, `via` and reason are checked again. **Its values are not.** See below. |
| Counts in `test/cluster`, `test/faults` and the history checker's brief restores took any number with a warning. | A warned count may be too low, and never too high. |
| A takeover did not require that hosts of other logs go on writing, as the loss of a ring did. | Required again |
| An old disk on an owner excused refusals for the whole fault. | Only its kill is excused. |
| The agent's random faults went from 40 seeds to 8, and lost kills in the middle of a call and damaged files. The fault at every step was gone. | 40 seeds again. `crash_test.go` has the rest, with the store going back twice. It found no bug, and fails if the journal is not synced. |
| The limit on rulers' rounds grew with the time that the requests took. | It is a flat 200 again. The test takes 162 to 167. |
| Nothing checked the mode of `cluster.json`. | Checked again |
| No test had the store's client meet a reply that breaks off, or another server's success. None had the owner judge a series with a sample far ahead. | Each has one. They found no bug. |

## Still open

- **The history checker does not judge the values of an answer that warns of an unmended gap.** It knows only prefixes of a host's writes,
  and live writes follow the hole, so even a rate can be too high. In one run of a brief restore, 68 of 2,520 answers were passed so.
  The simulation judges each sample of such answers.
- **No test steps the clock of a raw node or a controller by days.** The history checker goes to two hours, and the simulation to five minutes.
  A store whose clock is a year ahead is tested, and one whose clock then comes back is not.
- **No test has a folder meet a real disk whose writes fail, or a quota.** Failed syncs are tested on a model of a disk, and full disks and power cuts on real ones.
- A query's refusal names only the store when the store and another tier are frozen. It used to name both.
- The edge test's largest histograms no longer reach a limit of the store, so their refusal is not tested there.
- An upgrade from Cortex is no longer checked under live load.

## Four earlier changes

| Change | Verdict |
|---|---|
| The margin when an heir leads from its first scrape | It reads no later beat, and stays within the 2 minutes that a header covers. But it trades one fault for another: "rolling, empty disks" in `test/pairs -long` has 5 gaps without it and 15 with it, for a ceiling of 5. That test is not in CI. It failed with no mark, and is now marked as an open bug. |
| The test of the columns' meter | As strict. The tolerance is the same, and a mean over many stores removes only the heap's noise. |
| The test of the columns' compaction | Its workload changed: it no longer saves both summaries in one flush. It still fails with compaction off. |
| Two planted bugs of a restore's gap | Each still plants what its name says. The second has since moved to `gap.go`. |
