# An agent's `--disk` deleted nothing

**Found by** reading.

**How it showed.** The budget was checked at an install only. History that grew afterwards, or a plan that was installed before its data, took any amount of disk.

**Fix.** Each checkpoint measures the hours that are over 51 hours old. Those that do not fit are struck from the holdings, oldest first, and their files are gone within two more.
Stand-ins answer for them. The limit is found anew after a restart, or for another plan.

**Test.** `TestHistoryThatOutgrowsTheDiskBudgetGoesOldestFirst`. A real agent with `--disk 1MiB` went from 3,953 KiB to 791, and its answers stayed right.

**Cost.** Panes that reach that far back are evaluated from the raw store. A refill, as after a restart, can pass the budget for some minutes.

**What remains.** The last 51 hours have no budget, since they may be the only copy. An agent whose disk is full answers 503.
