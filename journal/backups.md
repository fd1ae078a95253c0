# Backups of a running cluster

**Problem.** The only way to copy the embedded store or the catalog was to freeze the process and copy its folder. The two must also fit each other:
controllers refuse a catalog that is older than the store's markers.

## The store

| Option | Verdict |
|---|---|
| The TSDB's own snapshot | Not built. It writes the head as a new block, which needs disk and memory, and it leaves out the out-of-order head, where every late sample is. |
| Hard links in the store's folder | Not built. It needs a file system with links, a shell on that machine, and cleaning up after a crash. |
| Open every file and note its size, then stream | Chosen. Files are only appended to, replaced or deleted, so this is what a power cut would leave, and the store already recovers from that. |

Two things must hold still while the files are opened. A compaction moves samples between files. And a late write puts its samples in one log and its
marker in the other, so sizes taken at two moments could keep the marker alone, and the agent would then never send those samples again.

## The catalog

An etcd snapshot holds the members' addresses, which a new `terrace up` does not have. So the backup has the records, and the first replica to find
an empty store commits them. One replica is enough: the others see the store's markers, and refuse to found a new catalog.

What the old records are worth depends on what else survived.

- **Nothing.** All claims are released. Left as they were, their agents would be waited for after the store's "loss", for 5 minutes of refused reads, and then stood in for.
- **The agents.** They may have written sources that the backup does not know, and summaries would leave those out with error 0. So the restore abandons the catalog's
  history, as `--abandon-catalog` does. That is the cost of this design: earlier times are raw. Having agents prove their claims would avoid it, and was not built.

A first guess was that a restored store always shows itself by a missing pulse. It need not: the catalog saves the pulse every 5 s, so a catalog from
the same backup may know none that the store lacks. The restore therefore records a pulse that was never written.

Only the chosen design was run, and only on small clusters. docs/backup.md has the figures.
