# Bugs: status and commands

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [The console said false things in an outage (5.15)](console-in-an-outage.md)
- [The fleet's flag beat a machine's own (1.13)](fleets-flag-beat-a-machines.md)
- [`store.logs` was refused for a folder, and a refused `--logs` was saved (7.8)](number-of-logs-refused-and-saved.md)
- [A second YAML document was passed over (7.9)](second-document-was-passed-over.md)
- [Status did not say that a gap had paused retention](status-omitted-paused-retention.md)
- [Status said that the last serving aggregator could be stopped (5.12)](status-says-the-last-aggregator-can-stop.md)
- [Three oddities of gaps and status, traced and left open](three-oddities-of-gaps-and-status.md)
- [`terrace up` forgot `--logs` (21.14)](up-forgot-its-logs.md)
- [The manual disagreed with itself and with the promised interface](bug-documents-disagreed.md)
- [`terrace up` and `terrace start` ended on a full disk](bug-full-disk-ends-the-supervisor.md)
- [An engine with no round reported no lag](bug-no-round-no-lag.md)
- [A removed agent stayed late, and a stopped one counted as ready](bug-removed-agent-stays-late.md)
- [`terrace up` announced a copied cluster 12 s early](bug-up-early-on-a-copy.md)
- [A resumed cluster answered with another cluster's data](bug-another-clusters-agent.md)
- [Status and the console showed healthy zeros in an outage](console-showed-unknown-as-healthy.md)
- [Status called a drained engine stoppable while it served the outgoing generation](drained-engine-called-stoppable.md)
- [An empty `--retention=` did not clear the setting](empty-retention-did-not-clear.md)
- [No alert fired for a dead host](no-alert-for-a-dead-host.md)
- [`terrace node remove` reported success and changed nothing](remove-did-nothing.md)
