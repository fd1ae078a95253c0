# Bugs: plans and installs

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [Abort and rollback dropped an active install, or another owner's (5.4)](abort-drops-an-active-install.md)
- [A planned ratio was read from two bundles, and drawn old](a-ratio-read-two-bundles.md)
- [An install on guessed sizes became active though it did not fit (5.9)](guessed-install-became-active.md)
- [A plan that came before its data was never measured (5.9)](guessed-plan-was-never-measured.md)
- [An install that could not fit was admitted (5.9, partly fixed)](install-admitted-that-cannot-fit.md)
- [A repeated token got another generation's number (5.16)](repeated-token-names-another-generation.md)
- [After the upgrade, a repeated install made a rollback undo nothing (21.18)](rollback-after-a-repeated-install.md)
- [Skew was not measured (5.9)](skew-was-not-measured.md)
- [On a slow bucket, agents could not veto a plan](slow-bucket-skipped-vetoes.md)
- [A slow generation blocked its own rollback (5.8, partly fixed)](slow-generation-blocks-its-rollback.md)
- [An engine with little disk made installs fail (14.5)](small-engine-refused-installs.md)
- [A step that does not divide the hour hung its rollout (5.5)](step-off-the-hour-hangs-the-rollout.md)
- [`terrace wait` returned over an unmended gap (17.3)](wait-returned-over-an-unmended-gap.md)
- [A Grafana query of type "Both" was planned as instant only](bug-both-planned-as-instant.md)
- [`plan check` said `summary` for requests that went to raw or failed](bug-called-summary-served-raw.md)
- [No engine could be drained if the plan needed them all](bug-full-cluster-cannot-drain.md)
- [Late aggregators got no shard, copies shared a machine, and a lowered budget left no room](bug-placement-overlooks-nodes.md)
- [A refusal gave a false cause, suggestions were refused, and a rename rebuilt everything](bug-plan-commands-mislead.md)
- [A plan was admitted that its agent could not keep up with](bug-plan-does-not-keep-up.md)
- [`plan suggest` printed a query that was planned already](bug-planned-query-was-suggested.md)
- [Rules and dashboards were left out of a plan with no note](bug-rules-skipped-without-a-note.md)
- [A plan that is installed before its data can overflow](bug-sizes-are-guessed.md)
- [`plan suggest` printed entries that did not serve the requests that they counted](bug-suggestion-did-not-serve.md)
- [A plan is admitted when its largest agent cannot be measured](bug-unmeasured-agent-admits-a-plan.md)
- [`terrace wait` and status passed a plan that served nothing](bug-wait-passes-unserved-plan.md)
- [`terrace wait` returned too early](bug-wait-returns-early.md)
- [An old disk brought back an aborted plan, and a repeated abort acted again](bug-old-disk-revives-aborted-plan.md)
- [A staged plan waited for its own second pass](a-staged-plan-waited-for-its-second-pass.md)
- [An admitted summary of large histograms was never built or repaired (34.1)](an-admitted-summary-was-never-built.md)
- [A plan that could not fit was admitted on an empty pane, or on none (34.2, 34.3)](sizes-came-from-an-empty-pane.md)
- [A fold sent served edits to raw samples (33.17)](a-fold-sent-served-edits-to-raw.md)
- [An engine that restarted in a rollout's second pass lost the first (30.7)](a-restart-lost-the-first-pass.md)
- [A young fleet's second pass asked for the whole day at once (30.13)](a-young-fleets-second-pass-came-at-once.md)
- [An engine on an old disk answered from a retired generation (8.8)](an-old-disk-brought-back-a-retired-generation.md)
