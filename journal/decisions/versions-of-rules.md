# The catalog keeps the versions of rules

## The problem

A mend evaluates a past time again, so it must know the rule as it stood then. An engine knew only the last install. The prototype of
[mends](mending-recorded-points.md) therefore left all times before an edit alone, and a group that was edited or renamed while samples were
late kept its low sums or its hole (21.25, 22.16).

Ending a removed rule's series was a mechanism of its own. Each engine compared an install with the one before, in memory, and chose an *heir*
for each removed rule. A note in the store told the next engine which times were left to a predecessor. An engine that started after the install
knew of no heirs, and the old series then lingered beside the new for five minutes.

## The options

| Option | Outcome |
|---|---|
| **Each install lists the owner's versions of whole groups, with the two installs between which each stood (chosen)** | The times of every rule follow from the list by a pure function (`serve/ruler/versions.go`), so all engines agree, whenever they started. An abort, a rollback and a return from a lost install are edits like any other. |
| The catalog has each rule's first time, last time and phase, as the study proposed | The controller cannot compute them. The interval's default, the `query_offset`'s default and the delay of a seal are the engines' settings, and a cycle with another owner's group shifts the phase. |
| Engines store each version as a note in the raw store | An edit made while no engine runs would leave no note, and a rule's text does not fit a sample. |
| Mend all times by the newest version | An edit would rewrite two days of history, and a typo with it. |

No format rose. The list is one more field of an install, and an install without it reads as its groups since its own time.

## Where one version ends

A version has the times up to 2 s after the install, less its delay of at least 5 s. No engine that hears of the install within those 2 s can have begun
a later time by it. An engine that hears later has, and the mend withdraws or replaces those points. The runner evaluates a time by the version that owns it,
so in health an edit makes no second draft.

A removed rule's series end with the first point of its *successor*: the added rule with the same metric and labels, else the same metric, else the
group's next version. With none they end at once. We looked for a rule that needs no successor:

- Ending at the install leaves readers a hole until the new group's first time, up to a whole interval.
- Ending at the old group's next time doubles a sum or leaves a hole, by the two phases.
- An extra point of the new rule at the moment of the install avoids both, but lies off the grid. It needs raw samples, and changes `count_over_time`.

So what was an heir is still chosen, but from the catalog, and it is only a time. The old code also paired off rules that were equally alike, and guessed.
Now the last of them to begin counts, and a series that another rule has open is not ended.

## What went wrong

- **A version can have no times.** A group with an interval of two minutes was edited twice within one. We took the first version's nominal first time for the rule's,
  though the next version began earlier, and two points were never mended. Seed 1168 showed it.
- **An alert forgot what it was waiting for.** When the recording rule between it and the hosts was removed, it no longer knew that it read them, and paged
  on a low sum. An alert now keeps the inputs of ended versions for as long as it reads their points.
- **The phase is not in the catalog, and we first ignored that.** An ended version of a group in a cycle was mended a millisecond beside its points. A mend now takes the
  shift from the stored points. Points from before a change of the engines' default interval are kept as they are.
- **A controller's clock would have rewritten history.** One that is an hour behind gives the new version the last hour. Versions are dated by the engines' time,
  which they report. A date that is still in the future makes the version before it unmendable, until the next install takes the date back. If most clocks are
  behind at an install, the new version gets those earlier times.

## The cost

Every engine keeps the ended versions parsed. They may take 1 MiB of text for each owner, or four times its rules. The first bound was a flat 4 MiB,
which 500 owners could have turned into gigabytes. The points of a version that is dropped stay as they are.
