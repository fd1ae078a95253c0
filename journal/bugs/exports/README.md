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
- [A second Terrace refused ordinary mends (32.16)](a-second-terrace-refused-ordinary-mends.md)
- [An export sent unmended points after an outage of the store (35.4)](export-counted-an-outage-as-waiting.md)
- [An export drops what only a pair's follower has, at Cortex (35.7, open)](export-drops-what-only-the-follower-has.md)
- [A restore or a long stop ended an export (35.3)](export-ended-at-a-restore.md)
- [An export gave up sound samples (35.1)](export-gave-up-sound-samples.md)
- [An export passes sound samples of a series that has bad ones (35.8, open)](export-passes-sound-samples-beside-bad-ones.md)
- [A crash of an export repeated hours (35.5)](export-repeated-hours.md)
- [An import held up an export's live samples (35.6)](export-stalled-behind-an-import.md)
- [A backlog lost a pair's survivor at Cortex (35.2)](export-took-a-202-for-delivery.md)
- [A second import with other labels doubled sums (31.14)](import-doubled-under-other-labels.md)
- [An import hid a lone ruler's samples (31.5)](import-hid-a-lone-rulers-samples.md)
- [An import waited in silence for an admin (31.10)](import-waited-in-silence-for-an-admin.md)
- [An import into a stopped store kept it from opening (31.21)](stopped-import-closed-the-store.md)
