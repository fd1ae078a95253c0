# An engine with a lowered `--memory` loaded the whole running plan

**Found by** the second independent check of the operator's tools.

**How it showed.** Restarted with 128 MiB under a plan that held 492 MiB, an engine went past its ceiling and reset every connection. No smaller plan could be installed through it.

**Cause.** The store of panes went by the plan's reservations alone, which were made for the old budget.

**Fix.** A generation may hold three eighths of the engine's own budget, as the planner assumes. Tiles load newest first until that is used. A summary that then has no room
is reported as outgrown, so the controller plans again for the budgets as they are.

**Not chosen.** Refusing a plan whose reservations pass the budget: they include room to grow, so a plan that fits well would be refused too.

**Test.** `TestALowerLimitHoldsWhateverWasReserved` in `internal/storage/columns`.

**Cost.** None while `--memory` is not lowered.
