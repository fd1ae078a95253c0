# A restore has one gap, and every gap reaches back without end

**Problem.** `terrace restore` writes a gap. The first node to show a lost position then wrote a second, for the lost epoch. Each answer had two warnings,
and the catalog was voided twice. A node that came late brought a cleared warning back, with 2 more minutes of refusals for rules.

| Option | Result |
|---|---|
| A restore's gap stands for any lost record that is older than it | Not built. If the restore ran on a clock that was ahead, a cleared gap would hide a later loss. |
| Only while it is open, and note the lost epoch as a gap that is cleared already | Built first. The simulation found an engine that showed an old position 3 minutes after the clearing, and the warning came back. |
| A new signing key at each restore | Not built. One record would have two positions, and nodes compare those for equality. |
| The top 16 bits of an epoch's nonce change only at a restore. The gap stands for older records with other bits. **Chosen.** | No clock decides alone. If the bits happen to be equal, there is one gap too many. |

Hiding a loss now takes a wrong clock, a second restore, and a snapshot that undoes that one.

## How far back

The design had a gap begin 50 hours before the last good record, and the store 106, which is as far as a write may reach. An import may be of any age.
That had been seen for restores. An outside tester then lost an import of 10-day-old samples with a disk snapshot, and got an empty answer with no warning while the gap was open.
Every gap for lost records now has no start. That removed the search for the time at which two histories forked, and a field of the manifest.
