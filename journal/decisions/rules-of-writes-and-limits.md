# The fine rules of writes and limits

[Writes](../../docs/reference/writes.md) and [Limits](../../docs/reference/limits.md) have what a user needs. These are the cases and
thresholds behind them, as of release 0.4.0. The code has the last word.

## When something fails

| Failure | Writes | Panes |
|---|---|---|
| Controllers, aggregators or engines | Go on, for new hosts too. | |
| The raw store, or one of its logs | Those with a source of that log wait up to 15 s, and then get 503. An agent that starts while no raw node answers takes none. | Panels show [old graphs](../../docs/reference/api.md#requests-for-drawing). |
| The raw store is restored, or loses records | Go on. The agent [mends](#mending) the store meanwhile. | A stand-in answers for the sources that are being mended. |
| The agent crashes | Resume once it has read the writes since its last checkpoint. | As writes. |
| Its disk is full or failing | 503 until it works again. | Go on, or a stand-in answers. |
| Its disk is empty, old or damaged | Go on. | A stand-in answers for each span until it is fetched, newest first. |
| Its disk is cloned or moved | Go on. A clone is [a second writer](#the-agents-copy). Give it its own `--id`, or what both scrape gets the same `host`. | Go on. |
| Its clock and the store's disagree | A sample that only the agent's clock allows gets 503. | Go on. |

## The agent's copy

An agent's samples are a cache of the store. For each source it knows the log position up to which its copy is whole, and the times that it holds.
While it is a source's only writer, it gives panes with no call to the store.

It fetches what it lacks only when it is asked for panes that depend on it:

| It lacks | It |
|---|---|
| Up to 40 minutes of sample times, as after a ruler's writes, a partner's, or a reply that was lost | Fetches them, and answers that request if it takes under 2 s. |
| More, as on a new disk or for a longer plan | Fetches them in the background, newest first. A stand-in answers meanwhile. |
| More series of a shared source than the samples that it has itself written of it in the last 5 to 10 minutes, plus 64 | Declines that source for 2 minutes, and another writer is asked. |
| A source or series that it has [no room for](#memory) | Declines it too. Writes of it are stored all the same, but in the raw store alone, so the agent cannot mend them. |

So a source may write to any agents, but costs least with one. All series with no source label (`host` or `instance`) are one source.

## Mending

An agent keeps a journal of the position, source and times of each write and fetch. Each write shows the log its newest position, and so does a call each minute.
If the log lacks that position, it gets a [gap](../../docs/concepts/store.md#gaps), and the agent appends again the times of every entry that the log lacks, newest first. No limit or age refuses those samples.

- A write is on the agent's disk before its 204, so an agent that is killed still mends it.
- If another value has taken a lost sample's place, that one stays, and the agent fetches it.
- Agents also send again what they hold of a block that `terrace store repair-block` has given up, even if its gap has been cleared since.
- With `--replace-store`, they fill [another store](../../docs/reference/store.md#another-store) with all that they hold.

`terrace_agent_sources_mending` is 0 on every agent once they have all done so.

## Disk

An agent keeps 51 hours of all its series. It counts them back from its newest sample and the time that it has run since, so a clock that is far ahead deletes nothing.
For 51 hours after a late write it keeps them back to that write's oldest sample, which can double its disk.
Past that it keeps only the metrics that the plan's longer queries read, or all if one of those selects no metric by name.

`--disk` (4 GiB) is the budget for that older part. An install is refused if an agent expects to need more, at 5 bytes a sample and its rate of the last 5 minutes.
If the history outgrows it later, the agent logs that and deletes the oldest hours, and stand-ins answer for those. It never deletes from the first 51 hours.
`terrace plan check` does not apply the budget. [The files](../../docs/formats/agent-disk.md) have a page of their own.

## Scraping

    terrace agent --data DIR --raw-url URL --scrape-config scrape.yml

The file is a Prometheus configuration with `global`, `scrape_configs` and `scrape_config_files`. SIGHUP, or a POST to `/-/reload`,
reads it again. If it is then not valid, or names a file that is missing, the old one stays in force, the request gets a 500, and the log says why.

    scrape_configs:
      - job_name: node
        scrape_interval: 15s
        static_configs:
          - targets: [localhost:9100]

- Targets come from `static_configs`, `file_sd_configs` or `http_sd_configs`. Other kinds of discovery are an error.
- A target with a `__unix_socket__` label is scraped through that socket.
- Relabelling, limits, `up`, staleness markers and `external_labels` work as in Prometheus. Exemplars are dropped.
- Pages are fetched uncompressed over HTTP/1.1, whatever `enable_compression` and `enable_http2` say. `body_size_limit` is at most an eighth of `--max-memory`.
- A scrape of over about 500,000 series or 128 MiB fails, as at a `sample_limit`, and so does one that the agent has no memory for. One that is too large for the raw store has only its `up`, as 0, and its `scrape_` series stored.
- A reload that renames series, as a change of `external_labels` or `job_name` does, ends the old ones with staleness markers.
- A scraped series with no `host` label gets the agent's id, so `localhost:9100` is a different series on each host.
- An exporter's own `host` label becomes `exported_host`, after `metric_relabel_configs`. It stays `host` if the job has
  `honor_labels: true`, or a rule whose `target_label` is `host`. If the target has a `host` label, that takes the place of the agent's id.
- A sample that is not newer than its series' newest is dropped, as when an exporter's clock is set back.
  `prometheus_target_scrapes_sample_out_of_order_total` counts the older ones. After a restart the agent goes by its own copy of the samples,
  and `terrace_agent_scraped_samples_behind_total` counts those that it has already or that are older.

## While writes fail

Scrapes wait [on the agent's disk](../../docs/formats/scrapes.md), and are sent in order once writes resume. If they fail for one source alone, as while
its log has no owner, other sources' scrapes go on. Metadata is sent apart, and holds nothing up.

| Event | The waiting scrapes |
|---|---|
| The agent stops or is killed | Are sent by the next process. |
| Its machine loses power | Are sent, but for those of the last half minute. |
| They fill `--scrape-buffer` (256 MiB) | The oldest are dropped and counted. |
| The disk has under 64 MiB free | New ones wait in memory, up to 16 MiB, and move to the disk when it has room. At a stop they may take it down to 32 MiB. A kill loses them. |
| They grow older than 50 hours | Are refused, like any sample. |

## Processors and memory

An agent runs on one processor, and on two while it is busy with a backlog or with history. Afterwards it returns
the memory that this took. At rest it collects between requests, once it has 2 MiB of garbage. Otherwise it collects at `GOGC=100`
for a live heap of up to 4 MiB, falling to 50 at 8 MiB, and sooner at 44 MiB past its budget unless most of that is live.
It keeps no heap profile. `GOMAXPROCS`, `GOGC`, `GOMEMLIMIT` and `GODEBUG=memprofilerate=524288` override these.

On Linux an agent takes 2 ms of timer slack, which spares it half of its wake-ups, and may start a scrape that much late.
To give the slack to all its threads it executes itself once more as it starts, with the same process id.
It does not if it has as much already, as with systemd's `TimerSlackNSec=2ms`.

Between panes it keeps up to 8 MiB of sheets and 4 MiB of memos for each generation, out of the part of `--memory` that is not reserved.
A sheet has the last minutes of one metric, decoded and grouped, at about 1.2 KiB a series. Live panes of a metric that does not fit, or of an agent
with HA replicas, are read from disk, at several times the cost.

Memos make a window of hours about as cheap as one of minutes. Each of these makes an agent read the whole window instead:

- a sample more than 5 minutes late, for the next few panes;
- `mad_over_time`, a series with a NaN or an infinity in the window, or native histograms under anything but `rate` and `increase`;
- a subquery of a join, an aggregation or a function such as `abs`;
- a sum, variance or trend that has to be added up in Prometheus's order: one on its threshold, under a function such as `abs`, or in a join that compares or subtracts;
- series with a `__type__` or `__unit__` label, anywhere in the plan.

## Limits and quotas

    terrace store limits --url RAW_URL limits.yaml    # replaces all; without a file, prints them

    series_per_source: 1000000
    series_per_metric: 500000     # of one source
    team_label: team
    series_per_team: 2000000      # by default none
    teams:
      payments: 5000000
      retired: 0

The first three are the defaults. The store keeps the limits with its data, and applies them to the next write. A series without the team label has no quota. Up to 4,096 teams may be listed.

`ALERTS` and `ALERTS_FOR_STATE` count, but no limit of a team or a source refuses them.

A quota is for the whole store. Logs tell each other their counts every 5 to 10 s, so a team can pass its quota by what it sends in that time.
A log's new owner counts a source from its first write there, and may leave out series that had ended by then.

These hold with no settings:

| Limit | Value |
|---|---|
| A raw node's series | [By its memory](../../docs/reference/store.md#limits) |
| One metric, over all of a node's sources | Four times the room that the node has left. So a flood leaves a fifth of what was free. |
| One source | Eight times that room. Neither share applies to one with under a 16th of the node. |
| Series whose samples are all over an hour old | The limits of the file, for each source and each hour of sample time. The count is an estimate, and may run a quarter or more over. |
| Sources, on a raw node and on [a shard's aggregator](#memory) | Any agent may fill 70% of the room. The next 15% opens over the retention: a 30th of it in an hour, and a sixth in a day. An agent that has brought under 100 sources has 15% more. |

So a flood of sources leaves room for new hosts with agents of their own. Those that share its agent get in once it has ended.

## Finding a blow-up

The console's Series page lists the largest or fastest growing metrics, labels, sources and teams. Engines and raw nodes serve the same at
`/api/v1/status/tsdb`, with `limit` (10 by default, and up to 10,000) and `sort=growth`.

| Field | Counts |
|---|---|
| `headStats.numSeries`, `seriesCountByMetricName`, `seriesCountBySource`, `seriesCountByTeam` | Active series. A source that falls silent drops out after 10 to 40 minutes. |
| `labelValueCountByLabelName`, `headStats.numLabelPairs` | Distinct values, with a standard error of 1.6% |
| `seriesCountByLabelValuePair`, `memoryInBytesByLabelName` | Series with a pair, and the bytes of a label in all series |

The last two rows are of the series that were written since their log's last cut, up to 30 minutes ago. `chunkCount` is 0.
Each entry also has its `growth` since `growthSince`: 50 to 60 minutes ago, or a minute after the log's owner took it.

Each log reports its largest and its fastest growing 5,000 metrics and teams, 256 labels and 1,024 pairs. Sums can be too low for the rest.

## A folder

Give its path. It needs a local file system with hard links, such as ext4 or XFS. Each file and its directory are synced before a write is acknowledged.
One process at a time holds a folder's lock, and a backup needs none.

A folder holds back 16 MiB, so that a store on a full disk still starts and serves reads. Writes fail until there is room, which `terrace_raw_disk_room_bytes` shows.

## How limits are tried

Input past a limit gets a refusal that names the limit. Those marked ✓ are tried against real processes that may each
allocate 1 GiB: `go test ./test/system/cluster -run PastALimit -v`. On a shared 32-core AMD EPYC the slowest refusal took
1.9 s, and the largest node peaked at 320 MiB. Those marked ✓✓ are also tried with the most that they let in, under the same cap:
`go test ./test/system/cluster -run AtTheEdge -edges -timeout 30m -v`. There the largest node peaked at 793 MiB. Engines have `--memory 512MiB` in both.
The raw store has 2 GiB for the most buckets and 3 GiB for the most series, since those are past the series limit of a smaller one.

## Memory

Each process has one ceiling, `--max-memory`, on its anonymous resident memory. Mapped files and the kernel's socket buffers
are outside it. `terrace status` shows the fullest agent, aggregator and engine against theirs. Under `terrace up`, set ceilings with
`--max-memory raw=4GiB,agent=256MiB`, and in a fleet description with `flags: {max-memory: 4GiB}`.

| Role | Default ceiling |
|---|---|
| Agent | `--memory` plus 976 MiB, so 1 GiB. That is for the largest write below: [at rest](#processors-and-memory) an agent takes a few tens of MiB. |
| Aggregator | `--memory` plus 64 MiB |
| Engine | `--memory` plus 320 MiB |
| Controller | 4 GiB |
| Raw node | 80% of the machine's memory, or of its container's |

A ceiling may be as low as `--memory` plus 64 MiB. All of a node's memory is in one account. Connections, headers, bodies, writes, scrapes,
queries, answers that are being sent, merges, joins of partitions, copies for other engines, archived panes, replies from other nodes and plans are charged before they allocate. Panes, series, rosters
and caches are measured after each garbage collection.

| When the account reaches | The node |
|---|---|
| A quarter of the ceiling, in an agent's sources, or in its series of the last 17 minutes | Keeps no copy of further ones. The raw store still takes them, and stand-ins summarise them. A source takes about 1.3 KB for 51 hours, a series 48 bytes, and a metric of a source 120. |
| A quarter of the ceiling, in an aggregator's sources | Has the raw store refuse new sources of its shards with a 400, and [those of a flood](#limits-and-quotas) from 70% of that. Small shards go on, up to half of an equal share. A source counts 1 KiB and twice its name, until retention has deleted its samples. |
| 70 to 80% | Cuts off clients that have stalled for a second, the largest first. Then it clears caches. Then queries get a 503 at once, large ones before small ones. |
| 77 to 87% | Does the same to writes, merges and calls between nodes. A write that could never fit gets a 413. If a collection finds that much live, it also ends every query of over 1 MiB. |

The lower figures are for ceilings up to 512 MiB. The rest is for garbage. A query is charged for what it reads and for what it
creates: the series of a `count_values`, the labels that a function or a join adds, and a subquery's steps.

| Metric | Meaning |
|---|---|
| `terrace_memory_bytes`, `terrace_memory_ceiling_bytes` | What the process has taken from the system, garbage included, and its ceiling |
| `terrace_memory_data_bytes`, `terrace_memory_requests_bytes` | The two parts of the account |
| `terrace_memory_refusals_total` | Requests that were refused or ended |

`go test ./test/system/budgets -run Ceiling -v` overloads each role under a ceiling of 112 to 320 MiB, and checks the kernel's record of its peak.

An agent remembers labels in a 256th of its ceiling, and what it has sent in a 128th. Series past those cost more time and bytes, and nothing else.

The raw store has [its own limits](../../docs/reference/store.md#limits) on series, sources and metadata.

## Sources behind and silent

An engine keeps what its last eight rounds said of [late and silent sources](../../docs/reference/api.md#missing-hosts). Each round's reports may take a 64th of the ceiling,
and at most 64 MiB, in equal shares for the shards. That is charged before they are asked for. A shard's report that does not fit loses detail, in this order:

| It gives up | Its sources then count |
|---|---|
| The values of the largest labels, and then of all | Whatever a query's matchers on those labels say |
| The sources' names and metrics | For every query, and maybe as both behind and silent |

An engine that is short of memory asks for bare counts. So no source is left out, and no round fails for them.

## Remote Write

| Limit | Value | Refusal | Tried |
|---|---|---|---|
| Body | 32 MiB | 413 | ✓ |
| Body, decompressed | 128 MiB | 413 | ✓✓ |
| Labels, histograms and metadata of a request, at 24 bytes a bucket, and a help text for each metric | 128 MiB, or 5.5 million buckets | 413 | ✓✓ |
| Series in a request | 500,000 | 413 | ✓✓ |
| Samples in a request | 5 million | 413 | ✓✓ |
| Labels of a series | 256, and 64 KiB | 400; other series are kept | ✓ |
| The label that names a source | 16 KiB | 400; other series are kept | ✓✓ |
| A native histogram | 1 MiB, and 32,768 buckets in use or custom bounds. | 400; other samples are kept | ✓✓ |
| Its buckets and zero threshold | No observation beyond the buckets of the least float64 and of ±Inf, and no threshold of NaN | 400; other samples are kept. A scrape fails. | ✓ |
| Metric and label names | Must not start with `__terrace` | 400; other series are kept | ✓ |
| A sample's time | 50 hours back, 10 minutes ahead | 400; other samples are kept | ✓ |
| Requests in progress, by their size decompressed or in memory, whichever is more | 128 MiB. A larger one runs alone. | 503 after 10 s | ✓✓ |

## Queries

| Limit | Value | Flag | Tried |
|---|---|---|---|
| Body | 4 MiB | | ✓ |
| Text, or all `match[]` of a look-up together | 2 MiB, and 10,000 tokens | | ✓ |
| `format_query` | Its bytes times the square of its depth: 2^28, such as 100 levels in 26 kB | | ✓ |
| Regular expressions of one request, compiled | 2 million instructions. `x{1000}` takes 1,000 times as many as `x`. | | ✓ |
| A label that `label_join` or `label_replace` could make from labels of 64 bytes | 64 KiB | | ✓ |
| Steps | 11,000 | | ✓ |
| Steps of a subquery, over the whole range | 1 million | | ✓ |
| Time, waiting included | 2 minutes | `--query-timeout` | ✓ |
| Time to read each 256 KiB of an answer | 2 minutes, or 1 s while [memory is short](#memory) | | ✓✓ |
| Points in memory | 50 million. On an engine, at most one for each 64 bytes of `--memory`, and at least 5 million. | `--query-max-points` | ✓✓ |
| Series [fetched from raw](../../docs/concepts/unplanned.md#on-the-engine) | 2 million. On an engine, at most one for each KiB of `--memory`, and at least 200,000. | `--query-raw-max-series` | ✓✓ |
| Samples fetched from raw | 1 billion. On an engine, at most one for each 12 bytes of `--memory`, and at least 40 million. | `--query-raw-max-samples` | ✓✓ |
| Long raw queries at once | Half the cores, and at least 2. On an engine, no more than could all reach the limit on points within `--memory`: 16 by default. Shorter queries have [lanes of their own](../../docs/concepts/overload.md). | `--query-raw-concurrency` | ✓✓ |
| Raw queries waiting | 1,024, and for one client no more than can run within their time-outs | `--query-raw-queue` | ✓✓ |
| Remote Read request | 16 MiB | | ✓ |

The limits on points, series and samples are for one query. All queries together are held to the node's [ceiling](#memory).

## Plans

| Limit | Value | Tried |
|---|---|---|
| Request | 32 MiB. An engine works on two that are over 1 MiB at once, for each route. | ✓ |
| Queries, of all owners together | 100,000 | ✓ |
| Owners; their installs, with those for a rollback, when compressed | 2,000; 18 MiB | |
| Tokens of a form, which is one window of a query | 10,000 | ✓✓ |
| Forms that are read, and summaries that could serve them | 8 MiB of text and 1,000,000 tokens; 100,000, of which a plan keeps 32,000. Further queries are [raw](../../docs/concepts/planning.md#budgets). | ✓ |
| Steps of a form; filter labels of a query | 16; 64 | ✓✓ |
| History | 92 days, of which [a window or an offset](../../docs/reference/promql.md#what-is-raw) may reach back 32 | ✓ |
| Summary memory | Each node's `--memory`. See [Planning](../../docs/concepts/planning.md). | |

A plan of 20,000 queries takes a controller half a minute and about 1 GiB, or 2 GiB while it has several such generations. Expressions of thousands of terms take about 1.4 s each.

## Files

| Limit | Value |
|---|---|
| A query file, dashboard or rule file | 32 MiB; 64 KiB for one expression |
| A config file, topology or fleet description | 8 MiB |
| Nodes in a fleet description; names from one pattern | 1 million; 200,000 |
| An id in a certificate | 200 letters, digits, dots, dashes and underscores |

Files are UTF-8, or UTF-16 with a byte order mark.

## Connections

| Limit | Value | Tried |
|---|---|---|
| Open at an engine's or agent's public port | 10,000. The next 1,000 get a 503, and more are closed. | ✓ |
| Open at a controller's peer port | The same | |
| Open at a port of a node that has no memory for more | 128. Each serves one request, which is a health check or gets a 503. More are closed. | |
| Request headers | 1 MiB, within 30 s | ✓ |
| Time to send a request | 5 minutes | ✓ |
| A call between nodes | 64 MiB | ✓ |
| Its reply | 256 MiB from an agent, 2 GiB from other nodes | |

Other ports that serve nodes are bounded by the node's [memory](#memory) and its limit on open files. `rate_limit` in `--web-config` caps requests.
