# Figures of the features

Each feature was measured when it was built, mostly once and on a busy machine. These are those figures, with their commands.
They have not been repeated since. [Performance](../../docs/performance.md) has the current figures of the whole.

## Conformance

    go test -v ./test/system/conformance | grep conformance_test

This runs Prometheus's `promqltest` suite through the query path three times. The suite repeats most of its cases as ranges and
with `@`, which makes 23,312 evaluations. All agree with a default Prometheus engine, in every run.

| Run | Result |
|---|---|
| From the store | 258 evaluations depend on two feature flags that the suite turns on, delayed name removal and start timestamps. They are checked against the default engine alone. |
| Planned, on three agents and two aggregators | Summaries served 2,369, and 44 were approximate. Most of the others do not aggregate. A fixed time after `@` is planned as `end()`, and asked as written. |
| With no plan, [on all of three agents](../../docs/concepts/unplanned.md#on-the-agents) | The agents answered 18,607 alone, and 25 with the store. Most of the others name one instance, read no series, or return a range vector. |

## One request

    go test -run - -bench Dashboard ./internal/serve/api

One request on one core of an AMD EPYC, from the URL to the last byte of JSON. Nothing is cached, and the socket and reading the panes are not included.
[Performance](../../docs/performance.md) has whole systems under load.
These are medians of three runs on a machine that was busy with other work.

| Query | Instant | 1,440 steps |
|---|---|---|
| p99 of 500 services with 12 buckets each | 0.058 ms | 48 ms (24 MB) |
| Rate of 500 services | 0.040 ms | 26 ms |
| Error ratio of 500 services | 0.045 ms | 35 ms |
| Top 10 of those p99s | | 41 ms |
| Top 20 of 250,000 groups | 0.37 ms | |

## Coverage of public dashboards

    go run ./test/system/dashboards PATH...

This installs any dashboards and rule files on an empty cluster of 3 agents and 2 engines, and writes series that their
selectors match. It sends each aggregating expression as Grafana would: for each range up to a day, and with variables
set to one value, several, and All. It compares each answer with raw, and lists what was not served and why.
Expressions that are pinned to one host or pod are left out of all counts.

| Files | Expressions | Wholly from summaries | Method |
|---|---|---|---|
| 21 public dashboards and rule files (Kubernetes, Istio, Envoy, etcd, Cortex, ingress-nginx and others), in one plan | 548 | 547 | The command above: 8,481 requests. 474 expressions returned data. |
| The same, for the default fleet | 548 | 547, of which 29 lose some filters | `terrace plan check` |
| 18 others (Kafka, JVM, Loki, Ceph, Traefik, MySQL and others), in one plan | 569 | 518 | The command above with `--data-first`: 14,019 requests. 459 returned data. |
| 520 files of the monitoring mixins, Percona and two other collections, each alone | 8,564 | 8,367 (97.7%) | `terrace plan check`, for 3 agents and 2 engines |

The one left in the first set uses `absent(x)`. In the second, 13 have a negative offset, 36 fail on the generated series as they do from raw,
and 2 went to raw on them. In the last, most of the rest are not valid PromQL or have a negative offset.

An offline check assumes sizes. On the default fleet many summaries get a [lean reservation](../../docs/concepts/planning.md),
so fewer would be served if every metric were on all 40,000 hosts.

## Programs that are tested

Senders write to an agent by Remote Write or OTLP. Everything that reads takes an engine for a Prometheus server.
The programs on this page are tested unchanged, except Grafana, whose requests are replayed.

    TERRACE_TEST_LONG=1 go test ./test/system/ecosystem    # builds them first; needs a node exporter on PATH

| Program | Tested |
|---|---|
| Prometheus 3.16 | Agent and server mode. Remote Write 1.0 and 2.0, with native histograms, staleness markers and metadata, through a crash of the agent and the raw store. Remote Read from an engine and from the raw store. As the receiver of `terrace export`. |
| OpenTelemetry collector 0.165 | OTLP, and Remote Write 1.0 and 2.0, with exponential histograms and metadata. |
| vmagent 1.151 | Its default settings, staleness markers included. |
| vmalert 1.151 | Alerting and recording rules. |
| promtool, and the Go API client | Instant and range queries, series and labels. |
| Node exporter | Scraped by Prometheus, and by [an agent itself](../../docs/reference/writes.md#scraping). |

## Drop-downs

A dashboard variable such as `label_values(http_requests_total{region="$region"}, service)` is planned with the
dashboard's panels. The same text works as an `expr` in a query file. Its look-ups then come from summaries, and take a time
that depends on the number of values, not of series.

- The answer has every value on a sample from `start` to `evaluated_at`, which is `end`, or within `max_lag` of now.
- It may have values from up to 10 minutes outside that range. Prometheus and the raw store go by whole blocks, so they may list more.
- A plan is never refused for a drop-down. One that does not fit is raw, and `terrace plan check` says so.

These look-ups go to the raw store, and `terrace.reason` says why for label values:

| Look-up | Used by |
|---|---|
| Values with no selector, or with one that is not planned | The metrics browser, ad hoc filters |
| Values for a range that starts before the history | Dashboards set to over 24 hours |
| Values for one host or pod | Chained variables. Their raw series are few. |
| Label names, series and metadata | The query editor. Also variables, if the data source is set to use the series endpoint or a version before 2.24. |

For a 24-hour range, over loopback, on a 32-core AMD EPYC that was busy with other work:

    go test ./test/system/ecosystem -run - -bench DropDown

| Series of the metric | 285 services of one region, from a summary | 40,000 pods, from a summary |
|---|---|---|
| 400,000 | 0.8 ms | 15 ms |
| 2 million | 0.6 ms | 14 ms |

Larger metrics have not been measured.

## Edits of a large plan

`terrace up` with 4 agents, and 12 hosts of 500 series with 25 hours of samples. The large plan had 1,500 queries, each with a summary of its own. A new owner added one more every 10 s.
*Served* is from the install until a graph of 23 hours at 15 s came from summaries. Processor time is that of all nodes. One run, on an overloaded 32-core Intel Xeon machine:

| | Served after | Processor-seconds |
|---|---|---|
| All 1,500 | 211 s | 941 |
| An edit, with up to 6 queries in the small plan | 2 to 4 s | 6.5 |
| With 55 to 58, at which a fold is about due | 10 s | 44 |
| The same, during a fold | 11 to 34 s | Not told apart |

500 owners installed a dashboard of 40 panels each, one after another, on a cluster with next to no series. That took 76 s, and the slowest install 1 s. All were served a minute later.

## Rules

On a 32-core AMD EPYC, with two engines and the store in a folder.

**Beside Prometheus.** Both ran 192 rules for 17 minutes at an interval of 15s, on the same 639 made-up series: [kube-prometheus](https://github.com/prometheus-operator/kube-prometheus)'s
for nodes and the control plane, and [Sloth](https://github.com/slok/sloth)'s example SLO.

    go test ./test/system/dashboards -v -timeout 25m -run BesidePrometheus -rules FILE,FILE

- They recorded the same 332 series. All 7,938 points of the rules that read no recorded metric have the value that Prometheus gives for their time.
- The same 74 alerts fired. Terrace's came from 15 s before Prometheus's to 20 s after, with a median of 6 s after.
  Nine were over 15 s late, for which the test fails. The two evaluate at different moments of the interval, and Terrace then waits 5 to 10 s.

**Load.** 500 teams have 20 rules each, at an interval of 1m, while 100 hosts write and dashboards send 500 queries a second. A tenth of the rules read raw.

    test/fleet/compare/rules.sh bin --evaluate     # with RATE=500 DURATION=15s, three times each way

| | Dashboard p99, ms | Engines' cores |
|---|---|---|
| `--no-evaluate` | 4.3 to 5.0 | 0.52 to 0.58 |
| `--evaluate` | 4.4 to 5.0 | 0.62 to 0.71 |

## Import

| Input | Samples | Stopped store | Running store | Run again | The command's memory |
|---|---|---|---|---|---|
| 4 hosts, 2 hours | 3.4 million | 0.8 s | 1.0 s | 0.7 s | 84 MiB |
| 40 hosts, a day (1.2 GB) | 437 million | 74 s | 76 s | 54 s | 1.0 GiB |
| 1,500 hosts, 5 minutes | 56 million | 154 s | 148 s | 112 s | 0.9 GiB |

A host has about 1,500 series. Each figure is one run on a folder, with 4 cores for each process, on a 32-core Xeon that other work overloaded. Memory leaves out mapped input files.

    TERRACE_TEST_LONG=1 go test ./test/system/imports -run '^$' -bench . -benchtime 1x -hosts 40 -span 24h

The command uses up to 8 cores. It holds 256 MiB of labels at a time, and for each core a batch and a day of one series. A server's logs also take memory for the labels of all their series,
and about 12 bytes a sample in `--scratch`. A run that is killed leaves a folder `terrace-import-*` there. The store merges what it is sent, so leave room for three times the input.

## An agent's history

On a busy, shared 32-core AMD EPYC machine.

| Load | Result | How |
|---|---|---|
| Building a day of the 50 panels | 5.4 s of a core for 1,500 series, and 1.1 s for 80 | `go test -run - -bench Stages -cpu 2 ./internal/execution/evaluate` |
| A day of `quantile_over_time` with a window of a day, for 60 series | 0.64 s of a core; 1.3 ms for a live pane | The same, with `Windows`, which times every range function at 5m and 24h |

`go test -run - -bench Write ./internal/role/agent` times writes.
[An earlier comparison](figures-of-earlier-comparisons.md#an-agent-against-vmagent) has a whole agent's cores and memory.
