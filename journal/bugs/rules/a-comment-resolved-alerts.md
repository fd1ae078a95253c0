# A comment, a new folder or another rule's label resolved alerts (4.6)

**Found by** a model testing rules, and one testing hand-written files.

**How it showed.** A comment above a ConfigMap resolved its alerts. So did adding `api/alerts.yaml` beside `db/alerts.yaml`.
Labelling a recording rule left a hole of 50 s, which resolved the alerts of the groups that read it.

## The group's key

**Cause.** The key was the last element of the file's name, which for a ConfigMap ends in a line number, and then the group's place among its namesakes.

**Fix.** The controller gives a group an id at its first install, and each later install inherits it (`model/rulegroup`). Groups of one name and file name
are paired by the most folders that their paths end in, then by their Kubernetes object, then by their text.

| Option | Why not |
|---|---|
| The whole path | A pipeline installs from another folder each time. |
| The path below the installed folder | `rules/*/alerts.yaml` names files, so they clash again. And every key would change at the upgrade, which resolves every alert. |
| Refuse a clash | Prometheus takes such folders, and they are common. |

An install of 0.4.0 has no ids. Its groups get those that 0.4.0's keys imply, so their stored alerts are found.

**Test.** `TestAGroupKeepsItsIDWhateverElseChanges`, `TestAGroupOfAnInstallWithNoIDsKeepsTheOneThatItsAlertsHave`.

**Left.** Rules of one group with the same name and labels are still told apart by their order, as in Prometheus.

## A recording rule's label

**Cause.** The old series ended at the install, and the new one began at the next evaluation.

**Fix.** A removed recording rule gets an heir: the added rule that is most like it. The heir ends the old series in the write that begins its own.
An heir in another group begins after its predecessor's last time, which also ends the doubled point of a renamed file (4.8).
Ending them with the group's next evaluation, as Prometheus does, would have left the hole for a rule that moves.

**Test.** `TestAnEditOfARecordingRuleLeavesItsReadersNoHoleAndNoDouble`.
