# Three bugs of the store that stayed open for a while (1.16, 1.17, 1.18)

All were known in 0.4.0. Each now has an entry, with the designs that were rejected first:
[a lost piece](a-lost-piece-closed-its-log.md), [a flood of names](../writes/a-flood-of-names-kept-hosts-out.md), and [clones](clones-deposed-each-other.md).
