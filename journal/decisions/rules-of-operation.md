# The fine rules of operation

In 0.5.0, [one rule for missing data](one-rule-for-missing-data.md) and [mends of recorded points](drafts-of-recorded-points.md) replaced what this says of missing data.

[The manual's tasks](../../docs/README.md) have the steps. These are the cases and thresholds behind them, as of release 0.4.0.
The code has the last word.

## An edit builds only itself

The catalog holds what each owner wants. From that the controller keeps up to three plans, which share no panes. Their [generations](../../docs/concepts/planning.md#rollouts) have one sequence of numbers,
and each answer reads one. So two panels can name different generations.

| Plan, or `track` | Has | Part of [one generation's room](../../docs/concepts/planning.md) |
|---|---|---|
| Large | All that was installed when it was planned | All, or 15/16 if it has over 128 queries |
| `small` | What has been added or rewritten since, unless the large plan has its summaries already | What the large one leaves, up to 1/8 |
| `auto` | [What is drawn again and again](../../docs/tasks/bring-in-a-team.md) | What is left beyond that eighth, up to 1/16 |

An edit builds the small plan again. If that is being built, the edit waits, and goes into the next generation with all others that have come meanwhile.
A staged generation is given up only by an abort, or if nothing that it adds is wanted any more.

A *fold* is a rollout of the large plan with all owners' queries. `terrace wait` does not wait for one unless a query needs it.
A query leaves the small plan once the large one serves that very text. A removed query is served until the next fold. One begins when:

- All owners together have at most 128 different queries, and any has changed
- A quarter of the queries have changed, or the oldest change is an hour old
- Edits have built as many queries since the last fold as a fold would
- An edit has no room in the small plan, which takes up to 512 queries. It is served once the fold is.
- `plan install --rebuild` asks for it

An edit is admitted only if its fold fits. As in any plan, small queries are then [crowded out](../../docs/concepts/planning.md#budgets) and not refused.
If sizes have grown by the time of the fold, its newest queries are the first to go to raw, and status names them.

## The owner auto

A query that no plan serves, or not as far back as it is drawn, is planned by itself once it has been drawn three times, in different spans of 10 s with no pause of 10 minutes. Only [requests for drawing](../../docs/reference/api.md) count, such as Grafana's panels.

- It gets exact summaries or none, for a day or for as far back as it was drawn.
- It leaves an hour after it was last drawn, or once installed queries need its room. No install is refused for it.
- There are at most 32, of up to 2 KiB each. Those that took the most time are taken first.
- `terrace plan export --owner auto` prints them. Nobody can install under that name, and `terrace wait` does not wait for them.

## Timing of rules

- A group is evaluated for times that are a whole interval apart. If the interval is a multiple of 15s or 20s, summaries serve its rules as they would a dashboard.
  Other intervals, and rules that read recorded metrics, use the raw store.
- An evaluation begins 5 s after its time, and sees every write that was acknowledged by then. If your senders take longer, set `rule_query_offset`.
- Files are spread over a further sixth of the interval, up to 10 s. A group that reads another's recorded metric waits 2 s more, so it usually sees the point of the same time.
- A value from a sketch, such as a quantile over many hosts, is recorded within [its 1% bound](../../docs/reference/promql.md#bounds). If the bound leaves it open whether an alert fires, raw decides.
- A new alert is sent once its whole group has been evaluated, and its state stored.
- Late samples do not change a point that is recorded.

## Rules when an engine fails

Engines share the groups by a hash, with no controller. An engine's groups move after 5 s in which it does not answer, or 20 s in which it alone cannot reach the store or the controllers.

- The new engine reads each alert's state from `ALERTS_FOR_STATE`, up to an hour back. So `for` goes on counting, firing alerts go on firing, and those that ended meanwhile are resolved.
  `keep_firing_for` starts again. A break of over a minute does not count towards `for`.
- `ALERTS_FOR_STATE` has one label more than in Prometheus: `terrace_rule`. It follows from the owner, the file's base name, the group's name, and the rule's name and labels.
  An edit that keeps those keeps the rule's alerts. Any other resolves them, and starts again.
- While the store is down that state cannot be read. Engines tell each other what they send, so another repeats those alerts until it is back.
  An engine that is cut off from both the store and the others does so too, which can keep a resolved alert firing.
- Engines that cannot reach each other both run a group. They use the same timestamps, the store keeps the first value for each, and Alertmanager merges the alerts.
- If every engine is down, Alertmanager resolves the alerts after 4 minutes, as it does Prometheus's. Watch for that with an alert that always fires, or [from outside](../../docs/tasks/runbook.md).

## Rules when data is missing

While any rules are installed, engines also send these.

| Alert | Fires | Meanwhile |
|---|---|---|
| `TerraceRawStoreDown`, critical | A minute after the store, or one of its logs, last answered any engine | No rule is evaluated, and firing alerts go on firing. Once it is back, rules wait until nine hosts in ten have caught up, for at most 2 minutes. Recorded series keep that hole. |
| `TerraceDataMissing`, critical, by `region` | About 90 s after over a tenth of a region's hosts, and at least 10, stopped or fell behind | No alert about one of those hosts begins or is resolved. An alert about no one host can begin, and is not resolved. Other hosts' alerts work as usual. Rules record what data there is. |
| `TerraceRulesFailing`, warning | When some rule has failed for 5 minutes | That rule's alerts go on firing. |

- A host is missing if its `up` series are overdue by 10 s plus `rule_query_offset`. An alert is about the host that its [source label](../../docs/design.md) names.
- An alert that is kept from being resolved has the annotation `terrace_held`. Holds end 2 minutes after the outage.
- An outage ends when the hosts are back, when their agents are removed with `terrace node remove`, or after a day.
- For 2 minutes after a [restore](../../docs/tasks/back-up-and-restore.md) rules are refused, as other instant queries are, and no new alert begins. Points that they recorded since the backup are gone, since no agent has them.
- Fewer missing hosts are as in Prometheus: their series end, and so do their alerts. `deploy/monitoring/hosts.yaml` pages for each.

## What `terrace start` does

- It checks the file, the flags and the certificates, and then starts one process a node, with its data in `DIR/ID`.
  Agents start one each `--stagger`, 25 ms by default.
- Every five seconds it names a node that is not ready, and why. When all have been ready, it writes `DIR/endpoints.json`.
  `terrace endpoints --fleet FILE` prints the same for a whole fleet, without running it.
- On a full disk it runs the nodes all the same, and writes that file once there is room.
- It restarts a node that dies, after 0.1 to 4 seconds, says why it ended, and rewrites the file.
- On SIGINT or SIGTERM it stops the controller and the raw store last. A node finishes the requests under way for up to
  5 seconds. If `terrace start` is killed, its nodes stop by themselves, and the next run waits for them.
- Logs go to `DIR/logs/ID.log`. Past 16 MiB one is copied to `ID.log.1` and emptied, and a line written just then may be lost.
  With `--shared-log`, as in the unit, they go to standard error.

Supervising 1,000 processes takes 23 MiB and 76 threads (`go test ./internal/launch -run '^$' -bench Supervising`, on a shared 32-core AMD EPYC).

## Resuming `terrace up`

On an existing `--data`, `terrace up` keeps every setting of its last run that is not given anew, `--bucket` and `--web-config` among them.
An empty value clears one, as in `--web-config=`, and a switch is cleared with `=false`. Only `--tls` cannot change.
`--queries`, `--demo` and `--replace-store` act once. The installed plan stays, since it is in the catalog.

On a full disk it resumes all the same, so a lower `--retention` can free space. It saves the settings once there is room, and says when it has.
It gives the nodes of a new cluster 5 minutes to be ready, and those of a resumed one as long as they need.

To move from an earlier release, see [Upgrading](../../docs/tasks/upgrade.md).

## Certificates

    terrace certs --dir certs --fleet fleet.yaml     # a folder for each machine
    terrace certs --dir certs agent:web-17           # or for a node that is started by hand

The first run makes an authority and `certs/admin`. Later runs add what is missing. 40,166 certificates take 4 seconds on
a shared 32-core AMD EPYC. Give each machine only its own folder, and keep `authority.pem` off all of them.

A certificate names a role and an id, and no address ([format](../../docs/formats/certificates.md)). It lasts `--valid`, two years by
default. `terrace certs --dir certs` replaces every one in that folder with under a third of that left, or all with `--renew`.
Naming nodes or giving `--machine` limits it to those and the admin. For `terrace up --tls` the folder is `DIR/certs`.

Copy the new files over the old ones, readable by the node's user. A node takes them up within seconds, without a restart.
While they are not usable, it logs why and keeps the ones that it has.

`terrace status` names the certificates that have under 30 days left, or under a quarter of their life if that is less. The leader visits
two agents a second, so in a large fleet it can take hours to learn of one that no aggregator calls, and it knows of no agent that has yet to write. Each node also exports `terrace_certificate_expiry_timestamp_seconds`.

A certificate that has ended gets no further call through, also on an open connection. There is no revocation. To shut out a stolen key, move to a new authority. Finish each step on every machine before the next.

1. Make certificates in a new folder, and append its `ca.pem` to every machine's. `terrace certs` never changes which authorities a `ca.pem` lists.
2. Replace the certificates.
3. Remove the old authority from `ca.pem`. Connections that were made with its certificates get no further call through.
4. Where certificates are renewed, as in `DIR/certs` of `terrace up`, replace `authority.pem` with the new one. Until then a renewal there is refused.

## Proxies

Calls between nodes ignore `HTTPS_PROXY`.

## Web pages

A page on another origin cannot change a plan or write samples. Such requests are refused by their `Origin` and
`Sec-Fetch-Site` headers, and by their content type. A page can also point its own name at 127.0.0.1, so a node without
certificates takes plan changes and calls only with a `Host` of `localhost` or a loopback address.

Nor can such a page read. A loopback port without `--web-config` answers only to an IP address, the machine's own name, a
name without dots, or one under `.localhost`, `.localdomain`, `.local` or `.internal`. A proxy in front of it must send one of those as `Host`.

## Backups

The store may be running. The backup has every write that was acknowledged before it began, and every object is verified on the way.
Each backup is a full copy, and needs an empty place. While a log is being copied its owner deletes nothing, so the store grows meanwhile.
Up to eight objects at a time pass through `$TMPDIR`.

| If | Then |
|---|---|
| It fails or is killed | What it left cannot be restored. Run it again to the same place, and it keeps the blocks that it had copied. The store resumes deleting after about 15 minutes. |
| The store has a missing or damaged block | It finishes the backup, lists those objects, and exits 1. The backup is as good as the store. |
| The store has a missing or damaged segment | It fails. Try again once a raw node has run for a few minutes. |
| The store is full or read-only | It cannot hold back deletions, and fails if one overtakes it. Run it again. |

## Labels in an import

A block's external labels are added to each series that lacks them. Prometheus keeps none in its blocks, so give those of its configuration with `--label NAME=VALUE`. `--label NAME=` removes one.
Labels that only say where a block was kept are dropped: `__org_id__`, `__ingester_id__`, `__shard_id__`, `__compactor_shard_id__`, `__out_of_order__` and `receive_replica`.

| Case | What to do |
|---|---|
| Two servers or tenants have series of the same name | Import each with a `--label` of its own, or their series become one. A run that is given both, for the same time and with the same labels, is refused. |
| Several folders are copies or parts of the same data | Give `--merge`. Where copies differ, the commonest value is taken, or else the oldest block's. |
| An [HA pair](../../docs/concepts/ha-pairs.md) | Import both replicas, each with its replica label. Reads then show one. Give `--replica-labels` and `--replica-group-labels` if the agents have them. Without the first, any other external label with `replica` in its name is refused. |

## What an import leaves out

The import names each block that it skips, with any time that no other block covers, and counts the samples that it cannot store.

| Input | Result |
|---|---|
| Samples that were deleted; a block or tenant that is marked for deletion | Skipped |
| A downsampled block | Skipped. It has no raw samples. |
| A block whose upload has not ended | Skipped |
| A sample over 10 minutes ahead, a histogram that a write would refuse, a name that starts with `__terrace`, or labels of over 512 KiB | Counted, and left out |
| Exemplars, start timestamps, and other servers' metadata | Not imported |
| A block with a missing, short or damaged file | An error that names it. Copy it again, or move it away. Damage within a file may show only on the day that needs it. |
| A write-ahead log that has lost records | An error before anything is imported. `--salvage` takes its whole records. |

## What an upgrade brings along

| From | Comes along | Does not |
|---|---|---|
| The embedded store | Every sample, direct writes and added blocks included, and metadata | Terrace's own markers |
| Cortex | Every sample of its blocks and logs | Metadata, which Cortex keeps only in memory. Senders repeat it. |
| The controllers | The queries of the newest plan, the source labels and the retention. Each lasting warning becomes a [gap](../../docs/concepts/store.md#gaps). | Earlier plans, so there is none to roll back to. Which nodes were drained. |
| Agents | Scrapes that wait | Their copies of samples. They fetch those again. |
| Aggregators and engines | | Summaries. They are built again. |

## When an upgrade refuses

| It says | Do this |
|---|---|
| A controller or a server is running | Stop it. |
| The catalog of too few controllers was found | Give the folders of a majority. Only those are sure to have the last install. |
| The store may have lost writes, is an old copy, or has lost records | Run the earlier release with all its agents, which send those writes again. Stop it after a minute, once `terrace status` lists no `raw_loss`. |
| Too few ingesters of a ring were found, blocks are missing, or the folders begin too late | Give every replica's folder, and a whole copy of each ring's bucket with its `bucket-index.json.gz`. |
| Some samples cannot be stored | If they are ahead, set the clock. |

If that cannot be done, `terrace upgrade --salvage` takes what there is, and writes a gap for any samples that may be missing.
786a945 kept no record of its newest write, so an old copy of its store is [limit A](../../docs/known-issues.md#five-limits).
Without any controller's folder, it knows of no plan and of no earlier loss.
