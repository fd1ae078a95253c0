# Trying restores, ended sources, exports and certificates as a user

A model that wrote none of the fixes tried 87ea0d4d from the manual, with real processes on four cores of a busy machine, on a folder and on MinIO.
It recorded what senders and readers sent and got back, and checked that record. It found no silent loss and no wrong answer without a warning.
The loads were small: about 10,000 samples for each restore, and 1,500 pods.

## What failed

Both also show on 0.4.1.

- **An agent that loses its disk together with the store is never named.** The manual says that an agent which lost its disk, and had yet to fetch its samples again, must be given up.
  But if it is emptied after the loss, it refills from the restored store and owes nothing. The gap counts as mended, so a query that is not for drawing gets 1 of 101 samples, with the gap's warning.
  `clear-gap` exits 0 without `--give-up`, and a second value can take a lost one's place, which nothing can list. `emptied-agent-mends-a-gap-with-nothing.py` shows it, and its control passes.
- **5.12, which is listed as fixed, shows again.** Status says that the last serving aggregator can be stopped. Its script failed 3 of 4 runs, and 3 of 3 on 0.4.1. The cause was not traced.

Smaller things:

- `terrace certs --fleet F --machine web2 --sources host=q` changes nothing if the description has sources. It exits 0 with "Made 0 certificates". The manual offers this as a way to change them.
- `--sources` splits its value at commas, which the manual's page on certificates does not say.
- If a bucket goes back to a snapshot under running raw nodes, they serve from memory, and status shows no gap. Each log's loss is found at its next takeover. This was watched for about 3 minutes, and not past a cut.
- When a third of short-lived pods end without staleness markers, every answer warns that sources are "overdue together", though its values are exact.

## What held

**Restores** (`restore-under-senders.py`). Nine ordered senders write through four agents: one lives, one is killed, one is emptied 20 s before the loss, and one is unknown to the backup and killed.
A rival offers a second value for eight of the hosts, and readers ask an engine and a raw node each second.

| Store | Loss | Result |
|---|---|---|
| Folder | Restore; with the old store unreadable; with an outage and kills during the gap | Nothing lost or replaced |
| Folder | Snapshot, with an outage | Nothing lost or replaced |
| Folder | Restore, and the dead agent returns emptied | Its samples are gone. Answers warn until `clear-gap`. This is the first failure above. |
| MinIO | Restore with the old store unreadable, an outage and kills | Nothing lost or replaced |
| MinIO | Snapshot, and raw nodes killed 8 s later | Nothing lost or replaced |
| MinIO | Restore, and two agents given up | Three second values got in after the giving up. The raw nodes logged each when the agents returned, and all else came back. |
| MinIO | Snapshot under running raw nodes, which are killed at the end | Nothing lost or replaced |
| MinIO | The same, with an earlier kill and an agent given up | Not judged: the script's last wait was too short |

Known hosts with a backlog waited about 45 s. A new host, and a dead agent's host with a backlog, waited for that agent. Every sender flowed within 2 s of its return, or of the end of `clear-gap --give-up`.
In limit A's case, `clear-gap` listed all 20 replaced values, before and after a kill of the raw nodes, on a folder and on MinIO (`clear-gap-lists-replaced-values.py`).

**Ended sources** (`pods-end-and-return.py`). In three runs, 1,215 to 1,515 pods ended, with 710 to 910 returns through either agent. Four queries from summaries equalled the record at every step:
past cuts, a kill of a raw node, a kill of both aggregators with one emptied, a restart of all but the agents, and two rebuilds. With markers on all pods, no answer warned.

**Export** (`export-to-a-moody-receiver.py`). A proxy gave 400, 401, 404, 409, 413 and 429 in turn, took only small or empty requests, dropped replies, and always refused one series. The export was killed and stopped, and the receiver restarted.
Prometheus, with and without samples out of order, and VictoriaMetrics each got all 6,250 sound samples, with 21 to 765 repeats. A mock that refused a third of requests at random got all 1,575, in one run.
A receiver that took only empty requests was sent 3,852 requests in about 40 s.

**Certificates** (`certificates-keep-their-sources.py`). Three agents tried eight sources each. Rights were as listed when new, after five forms of renewal, after a widening without a restart, and after a restore.
A fleet's certificates kept their sources through three forms of renewal. Status named the unconfined key.

**The demo.** The README's query came from summaries with no warning. Of 300 requests for the 75 queries, at an instant and as graphs on both engines, 298 came from summaries and none warned.
The other two were graphs of `clock_offset_p10`, which were mixed, since the bound at a step passed the target.

**Earlier bugs' scripts.** 21 of 22 hold, and the other is 5.12's. Five hold only as copies that add `draw=true` to a raw node's queries after a restore:
emptied-agent-cannot-resend, full-agent-cannot-resend, raw-node-refuses-the-restored-store, restore-takes-retention-back and restore-gives-an-active-series-quota-away. Nobody has reviewed those copies.

## The tester's own mistakes

Nobody has reviewed these changes to the new scripts.

- The restore script looked for the wrong words in the raw nodes' logs, and so called logged replacements unlisted. It also demanded a listing where the only copy was gone.
- It gave the last answer 60 s, though a gap that the last kill reveals listens for 2 minutes. Two runs ended unjudged. It now waits 150 s.
- The first runs with pods forced no cut, and took the warning of overdue sources for a fault. That warning is now allowed only where pods end without markers. Two more tries stopped at the series limit while forcing a cut.

## Not tried

Large loads, a restore among ended pods, an export across a restore, the upgrade of old certificates, and all controls but one.

The scripts are in `test/faults/open/testdata/restores`. Those that pass are in its folder `passing`, and are run by hand, with the folder above them in `PYTHONPATH`.
