# The baseline

All later speed is measured against **d78376a**, the first commit that met the main job's targets. Both runs were on
one 32-core AMD EPYC machine that was busy with builds, at a load average of up to 150, so the latencies are upper bounds.

| | 250 agents, 1 hour of history | 10 agents, 25 hours |
|---|---|---|
| Command, after `terrace-fleet run` | `--hosts 250 --duration 2m` | `--hosts 10 --history 25h` |
| Answers, all checked | 5,960 right, 0 wrong | 3,028 right, 0 wrong |
| From summaries | 100% | 99.8% |
| p50, p99 | 1.9 ms, 85 ms | 2.2 ms, 12 ms |
| Behind, p99 | 21 s | 20 s |
| An agent | 1.4% of a core, 39 MiB | 9% of a core, 56 MiB |

The second run's audit found samples missing from the raw store: see
[late-samples-lost-in-compaction.md](../replaced/late-samples-lost-in-compaction.md). That fix does not touch the query path.

The commit before the sliding kernels (8782cf3) ran end to end, with every pane evaluated by the Prometheus engine. It took
three minutes to build a day's history for the eight hosts of the demo, so it was never run at 250.
