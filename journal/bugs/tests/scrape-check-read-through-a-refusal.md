# The history checker asked an engine for scrapes while a loss was open

**Found by** the history checker at a922847, on Cortex.

**How it showed.** `scrape through an outage in a rollout` followed `replace an agent's machine`. Five minutes after the ring was back, raw reads were still refused, and the check failed.

**Cause.** The check was wrong. A SIGKILL of a whole ring looks like a loss of power, and the destroyed agent had written within the loss, so the leader waited its 5 minutes for it. That wait starts once the ring takes the notice, and ended 2 s after the check.
The scraping agent had sent everything again 8 s after the ring was back. [Guarantees](../../../docs/guarantees.md#the-history-checker) gives the store 5 minutes, and reads a minute more if an agent was destroyed. This check alone asked an engine what the store had.

**Fix.** It asks the store, within the same 5 minutes. It then waits for reads as other losses do, and asks the engine too.

A shorter wait for agents would have passed as well. But an agent that comes back in that time would then find answers given without its samples, and a rival's value in their place.

**Test.** `-run '^TestCortex$' -seed 1 -clusters 1 -faults "^replace an agent's machine$|^scrape through an outage in a rollout$"` takes 8 minutes. It failed in the same way before the change.
After it, reads went on 5 min 9 s after the ring was back, with 1,323 right answers, none wrong, and none of 538,447 samples lost.

**Cost.** None. The 5 minutes of refused reads remain a known issue.
