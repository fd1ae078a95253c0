# Rehearsing the fleet's run

## The questions that need more machines

1. Does the script pass between machines: with certificates, Ceph on several of them, delays between regions and a real cut? And what do a
   thousand hosts with a thinned day cost each role in cores, disk and time? The full run is sized from that.
2. Is every acknowledged sample still there after Ceph's and the raw nodes' machines all lose power under load? One machine cannot drop what was not synced and go on sending.
3. Are the targets for 500 teams met with 1,000 agents, on cores that nothing else uses?
