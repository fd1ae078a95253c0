# quantile_over_time_by inside the Prometheus engine

**Problem.** The function needs every series' window at once. The engine shows a function one series' window, or one
instant of all series. It must also work under subqueries, offsets and `@`, in engines and on agents alike.

**Options**, compared on paper. Only the last was built.

1. *Evaluate it outside the engine, and put the result in as a leaf.* The outside code must then work out at which times
   the engine will ask, through nested subqueries and `@`. That is a copy of the engine's trickiest rules.
2. *Have a range function return its window disguised as a native histogram.* It needs no state, but holds each sample
   once for every step whose window has it: 60 times over for `[1h]` at 1-minute steps. The engine also drops the metric
   name in between, and then refuses two metrics with equal labels.
3. *Two functions that share a pool.* The engine calls `collect` as it would any range function, so it alone decides
   what is in a window. `collect` keeps each sample once and returns nothing. The engine then calls `rank` for each step.

**The cost of the choice.** A function is told nothing about its call but its arguments, and the engine panics on a node
type that it does not know. So the pool rides in the spare capacity of the argument slice. That relies on the engine
passing the slice on unchanged; if an upgrade stops doing so, every test of the function fails at once.
