# An install on guessed sizes became active though it did not fit (5.9)

It was a known issue. With the only aggregator down, 0.4.0 admitted a query that it had just refused for 677 MiB of disk. The generation became active, and `terrace wait` passed.

**Cause.** A node that is down must not block an install, so one is admitted on what could be measured. Nothing measured it later.

**Fix.** The catalog marks such an install. Once its generation is built, the leader measures again before it activates that.
If the plan does not fit, and fits without the install, the install is taken back. So it is if the build outgrew its room and sent a new query to raw.
`terrace wait` and status give the reason. Another query's growth rejects nothing, and nor does a measurement while an engine is lost.

Refusing at once was not chosen, though the marked test asked for it. One agent in 40,000 that is never measured would then block every install.
`TestAPlanThatNoAgentCanMeasureIsRejectedByItsBuild` replaces that test.

The first version made a rollout a minute longer beside an aggregator that could not read the store, and failed `TestAnAggregatorWithoutTheStoreHandsOverAShardWhosePanesNeedIt`.
That aggregator was asked twice for each measurement. The second, longer try now goes to each shard's next aggregator.

A model testing the fix found two faults in it. A rejection worked as an abort does, and so took back an earlier install that fitted and was not yet active.
And installing the earlier files again left the notice in status. `TestARejectionKeepsAnEarlierInstallThatFits` covers both.

**Tests.** Those, `TestAGuessedInstallIsMeasuredBeforeItBecomesActive` and `TestAGuessedInstallIsNotRejectedForWhatItCannotHelp`.

**Cost.** Such a generation becomes active one measurement later. Every wait that is under way fails at a rejection, whoever began it. One that begins later passes.

**Agents' disks.** The manual said that `plan check` does not test them. It does, in 0.4.0 too: ten days of 5,000 series were refused for an agent with 16 MiB.

**Still open.** An agent that still cannot be measured leaves only the build as a test, which does not foresee how a young metric fills the disk. An install of which nothing can be measured [is now refused](sizes-came-from-an-empty-pane.md).
A plan that is installed before its data is [measured once that comes](guessed-plan-was-never-measured.md).
