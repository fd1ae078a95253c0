# Recorded points are stored as drafts

## The problem

A rule recorded each point once, about 5 s after its time, from whatever had arrived. When a region's link was cut for 105 s, a steady
rate of 40 was recorded as `40 36 31 26 20 20 20`, and stayed so after the backlog had come (4.15). Every other result in Terrace is
computed again when late samples arrive. The ruler instead guessed whether its input was whole, in some thirty special cases, and nearly
every patch to those made a new bug.

To compute a point again is easy. The hard part is to store the new value, since the store's first invariant is that the first value stays.

No peer that we checked mends by itself. Prometheus offers a fixed offset. Mimir's defaults to a minute, and vmalert's to 30 s.
Thanos fails a rule on a partial response. Monarch, by summaries of its paper, drops late writes.

## The options

Only the first was built. The others were set aside by argument.

| Option | For | Against |
|---|---|---|
| **Drafts (chosen).** Write the time again under a hidden label with a higher number, and show the highest. | No stored sample changes, so blocks, merges, retention, backups, resends and the headers that make panes stale need nothing new. Reads already merge a pair's copies at that very place. | A read of a recorded series takes a second request. With 4 of 400 hosts always late, drafts added a quarter to the recorded series. |
| A record that replaces points | One series in the store | It breaks the invariant in the tail, in roll-ups, in overlapping blocks, in agents' copies and in resends. |
| Views that are expanded at query time | Always right, and nothing is stored | Every graph pays for a rule that needs raw samples. An edit rewrites history, and there is nothing to export. |
| Compute on read until a point has settled, and then store it | One value is stored | It needs both mechanisms, and "settled" is the old guess. |
| Wait for an agent's word that it has sent everything | No mends | A Remote Write backlog lies in the sender, behind a healthy agent. Our own scripts cut regions that way. |
| Tell from the logs' headers whether the input is whole | No mends | Headers show no staleness markers, and no late queue among several. |

On real processes the low sums above became all 40, 13 to 50 s after the backlog, in 4 of 4 runs of the prototype. In 191 seeds no recorded point
differed from Prometheus's on the final samples. With 1,000 rules on 400 hosts, the prototype took 4.7 s of processor time a minute, against 2.0.
[The format](../../docs/formats/drafts.md) has the details.

## What the prototype got wrong

- **A matcher on `__replica__` took drafts for replicas.** It joined them in no order, so it could show a replaced point, or the NaN that withdraws one.
  An export reads that way.
- **A merge decoded all of a series' drafts at once,** outside the account of memory. It now goes one time after another, and holds one sample.
- **A sender could make a rule withdraw its own point.** PromQL passes a NaN on bit for bit, so `record: y, expr: x` would have stored a sender's
  reserved NaN in a draft. A rule now stores an ordinary NaN in its place. Refusing those bits at the door would have refused a valid sample.
- **Each draft counted towards quotas,** so a team at its quota could not have a point mended.

## Points of earlier releases

They have no draft's label, so nothing in the store tells them from a sender's samples. And a sender's sample must go before a rule's: it was acknowledged.

| Option | Outcome |
|---|---|
| Any draft above 0 goes before an unlabelled sample | A mend would then hide a sender's sample of the same series and time. vmalert aligns its times as we do, so that happens while rules move over. |
| Never mend them | Whatever was recorded in the upgrade's own outage stays low. |
| **A draft with no rule's id withdraws the unlabelled sample (chosen)** | The merge gains no case: unlabelled samples are that id's draft 0. The ruler alone decides that a sample was its own. |

It decides narrowly. The time must be one of the rule's own, and before the moment at which an engine of this release first had the group, which a note records.
The first idea was that any time without a draft would do. But the first mend fills those in before the late samples have come, and a time at which no engine
ran has no draft either. The series must also be one that the rule is seen to give, since another cluster's vmalert may record the same metric at the same times.
So a series that the earlier release recorded only by mistake stays, if the samples that disprove it came before the upgrade.

## Counting a series once

| Option | Outcome |
|---|---|
| Count only draft 0 | After an edit that gives the rule another id, or an upgrade, the series counts twice for an hour. A series that exists only by a mend of an old time is not counted. |
| **No draft counts, and each keeps the unlabelled series active (chosen)** | The owner already keeps active series that have no samples in its tail. A write of a draft costs one more hash. A series still takes 48 bytes, since a weight of 0 marks a draft. |

The report of cardinality counts labels in the tail's dictionaries, and takes further drafts out of those. Until the first cut after an upgrade, a series that is there
both with and without the label counts twice in the list of label pairs, and nowhere else.

## Look-ups

`/series` and the lists of labels come from the index, so they can name a series whose points have all been withdrawn. To hide it, every look-up would have to read the
samples of all higher drafts, and where some host is always late, each sum over the fleet has one at every time. Prometheus lists deleted series in the same way, and says so. We left it.

## Earlier releases must refuse

Release 0.4.1 takes a draft for the copy of a replica that has no beats. The version of the replicas' format lay only in the name of the beats' metric, which that release
would never look at for a draft. So the refusal has to come from whatever holds or carries drafts.

- Records and checkpoints both rise. The checkpoint alone would leave the time before the first one open.
- An agent's sample store rises only once it has a draft. An earlier agent discards a later store, and after going back by a backup it needs its samples to resend.
- A read states the format that it knows. Renaming the call would also have stopped an earlier agent's fetches, and an earlier export, where there are no rules at all.

## Export

A Remote Write receiver keeps the first value of a time, and the protocol cannot take a sample back.

**To another Terrace,** drafts go as they are stored. The receiver cannot simply take them: a sender could then withdraw a point of the receiver's own rules, or, by the draft
with no id, any sample of anyone. We considered a new right in certificates, which would do nothing for a cluster without them, and would need setting up. Instead the request
has a key, and the receiver puts a hash of it before each rule's id. A sender can then mend only what it has sent itself. Two more things followed.
Drafts pass all quotas, so those that come this way are bounded to 8 for each series. And two stores that export to each other would pass a draft to and fro
under ever longer ids, so a receiver drops one that bears its own mark.

**To anything else,** recorded points are held back.

| Option | Outcome |
|---|---|
| Send only first drafts, as the prototype meant to | The receiver keeps every low sum. |
| A second cursor that lags, with a pass of its own | After a long stop the first pass runs hours ahead, and the receiver then finds the second too old. It also reads every source twice. |
| Hold each point until the clock is 4 minutes past its time | After an outage of the store, missed times are already that old when they are first recorded, from half a backlog. |
| **Hold a time until 4 minutes after the store was seen to have reached it (chosen)** | One pass, in order of time. An outage of the store extends the hold by itself. A point is never held past half an hour, which is half of what receivers allow. |

To count the points that change later, the export must know what it sent. A hash of each value would take 32 MB a minute of its 256 MB for a million series at 15 s,
since no two times could share a set. It remembers which drafts it has seen instead, and those sets are mostly alike.
