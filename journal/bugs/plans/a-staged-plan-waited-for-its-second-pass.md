# A staged plan waited for its own second pass

CI's `TestEveryShapeComesFromSummaries` stood at "100% of history" for three minutes. The plan had been installed before its data. A cut-down test did the same in 4 of 78 processes, and every node was idle.

The first pass leaves the seconds after its last step to the second, which runs only once the generation is active. A summary that has coarse panes is ready without those seconds.
But a day's backlog makes the whole first pass stale, and repairs bring whole panes. The summary then has no coarse panes, and is ready only when it is whole. So each side waited for the other.
That came with swaths, and no release had it. We first guessed at a pull that hung, since three minutes is also a pull's timeout.

Those seconds now wait for the second pass only while something is left of the first. `TestTheFirstPassesLastSecondsArePulledOnceRepairsHaveReplacedIt` fails without that.
With it, 121 of 130 processes passed, and none stood still. The other nine were still building at the cut-down test's limit of 40 s, while two batches overloaded the machine.
