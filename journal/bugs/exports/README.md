# Bugs: export, import and Remote Read

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [One series' "too old" made an export give up other hosts (18.3)](export-gave-up-for-one-old-series.md)
- [An export lost and repeated samples (7.1, 7.3)](export-lost-samples.md)
- [An export put a series' histograms and floats in one request (18.2)](export-mixed-types-in-a-request.md)
- [An export sent a late queue's newest sample first (18.1)](export-reordered-a-late-queue.md)
- [One busy source held up the export of all (21.16)](export-waited-for-a-busy-source.md)
- [A failing mount crashed an import (7.9)](failing-mount-crashed-an-import.md)
- [An import doubled sums, or merged two servers (7.2)](import-guessed-at-labels.md)
- [The manual offered a snapshot that lacks samples (18.5)](import-of-a-snapshot.md)
- [Remote Read made Prometheus count a long series twice (9.3)](remote-read-counted-a-series-twice.md)
- [Remote Read was empty for a Prometheus with `prometheus_replica` (7.4)](remote-read-was-empty-for-a-replica.md)
