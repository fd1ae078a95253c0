# A plan was admitted that its agent could not keep up with

**Found by** the field trials, with the case that the system was designed against: 250,000 groups on one agent.

**How it showed.** Three top-20 panels and a p99 were admitted at a predicted 1.9 cores, on an agent that uses two. Four minutes later the plan was not active, and status blamed others.

**Cause.** Only memory was a budget. A summary is cut into parts to fit it, and each part reads the whole input, so the planner could always buy memory with time.

**Fix.** One generation may take half a core of an agent, by the estimate for its newest panes. The search treats that as it does memory, and an automatic plan sends queries to raw if no other fits.
Overflow in time weighs a thousand times more, so the plan that a refusal describes is one that keeps up, and its advice can be memory or coarser steps. Both are planned before they are offered.

**What went wrong on the way.**

- Counting every summary refused a public rule file for three agents, on guessed sizes and 30-day windows. Guesses now count for nothing, and a window for an hour at most, since memos spare the rest.
  All 20 public files and a service dashboard get the verdict that they had, on the default fleet and on three agents.
- The simulation declares 400,000 groups on each agent to get summaries in parts, and its plans were now refused, rightly. Its controller has no such budget, so it runs the plans that it ran before.
  Counting only measured sizes would have kept it as it was, and admitted the cascade whenever it is declared before its data comes.
- With equal weights, a refusal for small aggregators lost its advice: more memory there only moved the overflow to the agents' time.
- On a busy machine the plan was still admitted, and was replaced five times in four minutes. The agent had not finished measuring its 500,000 series in 15 s, so sizes were guessed.
  An aggregator that runs out of time is now asked again with 45 s.

A change of engines plans without this budget if it must, so that a plan which an earlier release admitted can still be moved.

`plan check` without a cluster also ignored the agents' `--disk`, which a running cluster's agents check. It now refuses declared sizes that would outgrow it.

**Tests.** `TestAPlanThatAnAgentCannotKeepUpWithIsRefused` and `TestADescribedAgentMustHaveTheDiskForALongQuery` in `internal/planning/planner`, and `TestAnAgentThatIsSlowToMeasureStillCounts` in `internal/role/controller`.

**Cost.** Fewer plans fit. An install may take 45 s longer. The half core is a judgement, and the cores of aggregators and engines have no budget, since nodes do not report them.
