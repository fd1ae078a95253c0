**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# A controller replica that restarts joins as a new member

## The problem

Raft is safe only if a member never forgets. A restored disk forgets, and looks healthy. With replicas that simply start
from their disks, the test that restores an old one ended in `panic: tocommit(12) is out of range [lastIndex(11)]` in
two runs of three. In the third the member got in unnoticed, which is worse: it can vote for a log that lacks a commit.

## Options

1. **Start from the disk**, and leave repair to an operator. Measured above; it was a three-line change to `decide`.
2. **Detect an old disk** by comparing its log with what the leader knows it had. Rejected by argument. A leader that
   was elected while the member was down knows nothing, and that is the usual case after a leader's crash.
3. **Never use the disk if the others work without it.** Current, old, empty and corrupt disks then take one path,
   which runs at every restart and so stays tested.

We took 3. It costs a copy of the catalog: 1.0 to 2.4 s with 40,000 members and sources. Under `terrace up`, a killed
leader was succeeded in 1.1 to 1.4 s, and was serving again 0.1 s later.

The new member is added as a voter, not a learner. It has promised nothing, so its empty log is safe. With a learner,
the cluster would have two voters for the whole copy, and losing either would stop it. The replica still serves nothing
until it has read through a majority.

A disk is given up only for a peer that has checked its catalog against the raw store. Otherwise two restored replicas
could form a majority and talk the one good copy into deleting itself. The same check makes it safe for a lone
survivor to carry on when both others report empty disks.

## What failed

- We guessed that a joining member needs only its peers' member list. It also asks whether a downgrade is running, and
  etcd answers that through a majority, which in a cluster of two needs the member that is asking. Recovery from two
  lost disks took 9.7 s, 7 of them in that timeout. The replica now answers the question itself, and the whole test
  takes 3.7 s.
- "Has never seen an election" was first read from etcd's term. A member that starts from a disk reports term 0 until
  it applies an entry, so for a moment two empty replicas could have founded a second cluster beside it. This was
  found by reading, not by a test.
- etcd's `embed` package owns the peer port, and a replica has to answer its peers before etcd runs. So we call
  `etcdserver.NewServer` directly.

## When every disk is lost

Rebuilding the rosters from the raw store was considered and dropped. Markers name writers but not their sources, and
agents that still run would go on acknowledging under claims that the rebuilt catalog might lack. So the controller
refuses, and the way out is a flag that names the lost position.
