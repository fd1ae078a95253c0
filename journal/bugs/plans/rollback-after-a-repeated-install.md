# After the upgrade, a repeated install made a rollback undo nothing (21.18)

A model testing the operator's tools found it. 0.4.0 installed a good rule and then a bad one. After the upgrade, a deploy job installed the same files again.
The rollback then succeeded, and left the bad rule.

**Cause.** A rollback passes over installs with the same effect. Groups now have ids, and those of 0.4.0 have none, so the repeat looked like a change.
So did any repeat from another folder or with the files in another order, in both releases.

**Fix.** Groups are compared by their ids, texts and rule numbers. Those of 0.4.0 first get the ids under which it stored their alerts.

**Test.** `TestARepeatOfAnInstallWithRulesHasTheSameEffect` failed without the fix.
