# Quick installs took an engine past its budget

**Found by** the independent checks of the tiers and of overload.

**How it showed.** Eight installs in a row took an engine with 304 MiB to 467 MiB, and its planned query was refused for about 7 s.

**Cause.** A retired or aborted generation stayed for 10 s, for engines that had not heard, while the next was started at once. The planner leaves room for two, and any number could linger.

**Fix.** `engine/adopt.go` retires before it starts anything, and a generation lingers only while that leaves at most two.

**Test.** `TestQuickInstallsLeaveAtMostTwoGenerations` in `internal/role/engine`.

**Cost.** An engine that is two installs behind may find the generation gone from a holder. It then answers from raw until it has heard.
