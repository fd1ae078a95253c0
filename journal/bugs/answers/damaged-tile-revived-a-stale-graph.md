# A damaged tile revived a stale graph (3.3)

**Found by** a model testing the tiers. After a late sample's repair was saved and those bytes were damaged, a graph said 1 for 1,001, as fresh.

**Cause.** A span's revision was the highest version among its segments. Losing the repair's segment brought back the older revision, and with it the result that was cached under that.

**Fix.** Each loss takes a new version, and no revision of that summary is below it. All the summary's cached results are therefore drawn again once. Raising only the lost panes' revisions would need a list of them that outlives their repair.

**Tests,** seen to fail without the fix: `TestARevisionNeverGoesBackWhateverIsDamaged` damages the files at a hundred places.
