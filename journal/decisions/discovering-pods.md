# Discovering pods

## The problem

On Kubernetes an agent could not find its targets, since it had only static, file and HTTP discovery. Users had to put Prometheus or vmagent in front of it.
Those senders set no `host`, so each pod's address became a source of its own, and churn filled the raw nodes' room (24.1).

## Options

The figures are medians of three, from a trial at 0.4.1.

| | Binary, MB | Idle: resident MiB (anonymous) | Watching 110 pods |
|---|---|---|---|
| No discovery | 55.8 | 41 (6.0) | |
| Prometheus's own discovery | 81.7 | 62 (7.4) | 66 (8.7) |
| **A bare list and watch** | 55.8 | 43 (6.0) | 44 (6.6) |

The library would cost every agent 21 MiB, also outside Kubernetes, mostly as pages of the binary. The small one adds 70 kB to it. Its memory was not measured again.

## Decisions

- **Only `role: pod`, and only the agent's node.** The field selector is always added, so that a copied configuration cannot make 5,000 agents scrape every pod. A selector for another node is refused, since it would find nothing in silence.
- **Whatever ends a watch is followed by a list.** The usual client resumes a watch, and needs bookmarks and cases for that. A list of one node's pods every 5 to 10 minutes is cheap, and mends any drift.
- **Lists name the last version seen.** Without one, an older API server reads every pod of the cluster from etcd, for each node. With version 0 throughout, a lagging server could bring ended pods back. Only an expired version, or one from before a restore of the cluster, leads to a list with none.
- **Each job has its own watch,** unless their discoveries are the same. Sharing one would need the label selectors to be evaluated here.

## Tests

`TestAnAgentDiscoversThePodsThatPrometheusDoes` gives a real agent and a real Prometheus one job, against kube-apiserver 1.34 and etcd. The job keeps every discovered label.
Their series agree after churn, after a cut of the agent's link, and after a restart of the server. With a list that ends no target, the test fails at the cut.
Expired versions, a restored cluster, a renewed token and the service account's files are tested only against a scripted server. No container has been run.
