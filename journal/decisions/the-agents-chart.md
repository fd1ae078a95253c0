# The agents' chart, and an image without Docker

## The problem

Agents could [discover their node's pods](discovering-pods.md), but a team had to write its own image, DaemonSet, role and relabelling.
And one agent cannot scrape a large cluster's kube-state-metrics: at 0.4.1, 15,000 simulated pods cost it 720 MiB, and with 40,000 every scrape failed.

## Decisions

| Question | Chosen | Other options, and why not |
|---|---|---|
| What the chart has | Only agents | The other roles need disks and fixed addresses, which `terrace start` already gives. A chart for them could not be tested without containers. |
| Network | The node's | Aggregators connect to agents, and pods' addresses are often out of their reach. A `hostPort` depends on the network plug-in. |
| The port for writes | Loopback, unless `expose` is set | It has no password, and every pod can reach its node. |
| Disk | A folder of the node | An `emptyDir` goes at each upgrade, with the scrapes that wait and the samples that mend a restored store. |
| User | Root, with no capabilities | The kubelet makes that folder for root. An init container to change its owner would need a shell in the image. |
| Certificates | One Secret, or a folder on each node | A DaemonSet cannot name a Secret for each node. `subPathExpr` would hide the other keys from the container, though not from the node, and would stop renewals. [Enrolment](hosts-enrol-themselves.md) has since replaced the Secret. |
| kube-state-metrics | The agent of the node on which a shard runs scrapes it | A StatefulSet with an agent in each pod needs more certificates, a second kind of address, and a copy of that project's role. |
| Its labels | The target gets no `namespace` or `pod` | With `honor_labels`, an Ingress's `host` would become the source, which the node's certificate does not allow. |
| The image | 50 lines of shell write an OCI layout | A library would add a module for one layer and three small JSON files. skopeo checks the result. |

A node's certificate and key took 1,084 bytes with a name of 44 characters, so a Secret's 1 MiB holds about 900.
The size of a shard, 10,000 pods, is from a trial at 0.4.1: four shards stored all 600,000 simulated series, at up to 554 MiB an agent. It was not measured again.

## Tests

`TestTheChartsAgentsScrapeTheirNodesPods` installs and upgrades the chart with Helm 4.2, on kube-apiserver 1.34. It reads the DaemonSet back, and runs the pod for two nodes.
Each is a process whose root is the released image, read-only, with the pod's volumes and a token of its account. Their series are checked in a cluster with mutual TLS.

No container has been run, so nothing has tested cgroups, dropped capabilities, seccomp, a registry or a rolling update. The arm64 image, IPv6, and pods with `expose` or `certs.hostPath` were not run.
kube-state-metrics was two made-up pages.

## What running it found

- `helm lint` and the API server both accepted a scrape configuration that the agent could not parse. To them it is only a string.
- Each agent had scrapes partly refused at its start. Since 1eb250e6, the metadata of `up` and the like was sent under Prometheus's internal names, which end in a byte that is not UTF-8.
  No sample was lost, but `terrace_agent_scrapes_rejected_total` rose. That commit's test left those series out.
- A first check that aggregators reach the agents looked at a query's statistics. But so small a query goes to the store, and stand-ins give right summaries. The test now reads the agents' own count of turns.
