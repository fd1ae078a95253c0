# A plan is admitted when its largest agent cannot be measured

**Found by** a rerun of the field trials, on four cores that a dozen other clusters shared. Such an install is now [measured before it becomes active](guessed-install-became-active.md), and its test is replaced.

**How it showed.** `plan check` refused the plan for 250,000 groups on one agent, and `plan install` then admitted it. It outgrew its reservations three times in four minutes, and never served. Alone on those cores, the install refused it.

**Cause.** Neither the agent nor its stand-in was measured in 15 s and 45 s more, so sizes were guessed. The command says so in a note. It repeats if the agent and the store are paused for 96% of the time, and not at 90%.

**Why it stays.** The [second, longer measurement](bug-plan-does-not-keep-up.md) made it rarer. Refusing instead was considered and not built: one agent that is always too slow would then stop every install and rollback, even of a plan that spares it.
No node passes its budget and no answer is wrong, as with [any guessed size](bug-sizes-are-guessed.md).

**Test.** `TestAPlanIsNotAdmittedForAnAgentThatCannotBeMeasured` in `internal/role/controller`, marked as expected to fail.
