# Trying Kubernetes, enrolment, teams' keys and other collapses as a user

**Done by** a model that wrote none of the code, on real processes, with credentials that its own test clusters issued. Each trial ran once, on four cores of a busy machine.

## The pages on Kubernetes

The API server was 1.34, with the real DaemonSet controller and scheduler. Every `kubectl` line was the page's own. A script stood in for the kubelet:
it mounted volumes with a kubelet's symbolic links, and ran each agent in a read-only root with no capabilities. It gave each agent its own loopback address. No image was pushed, and no container was run.

| Trial | Outcome |
|---|---|
| Install, with nodes named `node-1`, `node-10` and by a cloud's long name | Each agent scraped its own pods. |
| Pods with no declared port, with sidecars, or with their own `host`, `namespace` and `pod` | Scraped once each, and those labels became `exported_`. |
| A pod with no port annotation, and a container with no port | That container is a target that is down, at the bare address. |
| A pod moves to another node under one name. | It counted twice for under 12 s, until its old target was ended. |
| The page's join with kube-state-metrics, on a made-up page | Right, and from summaries |
| The API server is killed, and a pod comes after its return. | The targets stayed, and the pod was found. |
| A node named `admin`, or with 243 characters | `terrace certs` refused each, with the reason. |

## Enrolment and revocation

| Trial | Outcome |
|---|---|
| A token that is cut short, ended, missing, for other ids or of another cluster, and the id `web-*` | The agent exited with the reason, and wrote nothing. |
| No pod's token, or one that is junk, unbound, another account's or another node's | Each was refused, with the reason. |
| An agent writes `web-2` and `web-10` with the key of `web-1`, before and after a renewal. | 400 |
| Certificates that last 60 s | They were renewed. Status lagged, and called them ended. |
| An agent is revoked. | It answered 503. The old token enrolled neither it nor a copy of its folder, and a new one did. |
| A token is revoked. | Only the agent that had no newer token was shut out. |
| A team, the admin, and a raw node with its signer are revoked. | The team's and the admin's old keys got 403, with misleading advice. An enrolled agent with a token went on writing. |
| `revoked.json` is damaged. | The node kept its list. |
| `revoked.json` is deleted, or an older one is copied over it. | **The revoked key worked again,** though the page says that a revocation cannot be undone. 891df162 fixes that. |
| The move to a new authority | An agent with a new token wrote at every step. One without, an old token and the old admin were shut out at the end. |

All of this ran before agents opened their own links. Afterwards an agent enrolled again by the page, and built live panes over its link. A revoked team was told why,
and stayed out after the list was deleted and the engine was killed. `terrace host` still printed an address for the agent, at which it takes no calls.

## Teams' keys

A team could not act as another owner, rebuild, set a share, drain or remove a node, or pass its share of the queries. Nor could it write another owner's series by a label, by `label_replace`,
by a pattern, by a template, by racing it or by a rollback. Bad shares got clear errors.

**A team could write into a series that a sender records.** The sender wrote 5, the team's rule 99, and a read had both. c551a843 refuses that, as a second trial showed.

## Scoped reads, a year of SLOs, and costs

These ran on one small cluster with certificates, with two teams' series on one host.

| Page | Outcome |
|---|---|
| Scoped reads, with the real proxy | The planned query had only its team's value, from summaries. A drop-down had only its team's service. Metadata, costs, metrics and the console got 404. |
| A year of SLOs | The second Terrace got only the recorded metric, with the right values. With certificates the export also needs `--certs`, as its warning says. We did not draw a year, or try the alert. |
| Costs, by the API | The owners' parts added up to each of the five totals. We did not open the console, or scrape the metrics. |

## Other ways to collapse a cluster

These ran in the world of [the six large failures](large-failures.md), at 50 queries a second. No cluster collapsed, no answer was wrong, and no sample was lost. About a tenth of the answers had their values compared.
A node that *flaps* is paused for 8 to 26 s at a time, with 6 s between, for two and a half minutes. A link that flaps is cut in the same way.

| What happens | Agents | Refused | p99 | Most lag of short windows | Fresh after the backlog |
|---|---|---|---|---|---|
| 15 unplanned graphs of the whole fleet a second, while a third of the hosts are up to 2 minutes late | 200 | 0 of 9,619 | 143 ms | 25 s | At once |
| A raw node flaps. | 60 | 0 of 8,391 | 51 ms | 30 s | At once |
| The same, and the bucket takes 300 ms | 60 | 0 of 8,415 | 30 ms | 35 s | At once |
| A region's link flaps. | 60 | 0 of 8,430 | 55 ms | 29 s | At once |
| The same, with two aggregators and a controller | 60 | 0 of 8,414 | 30 ms | 30 s | At once |
| All those nodes and the link flap, and the bucket takes 300 ms. | 200 | 0 of 9,415 | **813 ms** | **171 s** | 6 s |
| Every node dies, and returns after 45 s. All but the agents have empty disks. | 200 | 3,597 of 6,655 | 17 s | **37 minutes** | 19 s |

- Of the 2,207 unplanned graphs, 11 were answered, while the raw nodes used 0.8 of their core. We did not measure what one costs alone.
- While everything flapped, some short windows got no new pane until the faults ended. That was not traced.
- After the blackout, nearly all requests were answered from 25 s after the start, and all panels were fresh after about 80 s. Meanwhile some graphs were dated 37 minutes back, and said so.
- `TerraceRawStoreDown` paged whenever a raw node flapped, as the manual says of a store that keeps failing.
