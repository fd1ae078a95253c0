# Charging tiles, partitions and the archive

## The problem

Tiles on disk, partitions and the archive were written beside the memory account, and then merged with it. By reading, three paths allocated without asking.
Comparing the tests of both sides found a fourth, and a wrong answer.

| Path | Charged for | When there is no room |
|---|---|---|
| A copy for another engine | Decoding, and then three times the block until the reply is sent | The receiver gets those panes from the agents. |
| Joining partitions | Each table as it arrives, and the join before it is made | A graph is tried in slices of time, and is otherwise refused. |
| The archive | A window's file and what it decodes to | The agents evaluate it again. The file stays. |
| The labels of a read | Each set of keys, before its series are made | As for any read |

## Choices

- **A window's decoded size is in the index.** A multiple of the file's size would be simpler, but a value that repeats takes half a byte there and 8 in memory.
- **The archive has a hold of its own.** A shared fetch outlives the request that began it, and a closed hold counts nothing.
- **A merge is charged by its result's series.** Twice the inputs would need no callback, but partitions mostly have the same groups, so 16 of them would be charged 16 times over.
- **A view that is refused halfway is kept.** Its builder's index already has those series, and a later read would otherwise find numbers with no series behind them.

## Tests that the merge had lost or weakened

| Test | What it hid |
|---|---|
| A read asks before it allocates | Labels were made before any charge. |
| An older tile is not fresh | Only the new manifest was checked. At an upgrade, a tile of 8b12857 that was older than its checkpoint passed as fresh. |
| A lowered `--memory` holds; damage loses one tile; a starting engine holds queries | Nothing. They are back. |
| A sum is undecided exactly when Prometheus warns | It was skipped for some filtered reads. A hole says nothing of a label that its group lacks, so such a read goes to raw, where 8b12857 served it. The test now requires exactly that. |
