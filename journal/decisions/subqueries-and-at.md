# Operands with times of their own

**Problem.** Of 548 aggregating expressions in public dashboards, six used `@ end()` and one put a subquery over an
aggregation. They read raw, and they are among the heaviest: a subquery evaluates its fleet-wide operand at every inner
step, and the stable top-k reads a long window of every series to choose five.

**Idea.** Neither needs a new summary. A subquery's inner times are multiples of its step, counted from the epoch, and `@`
names one time. Both only change *when* a leaf is read. So a leaf carries a timing, and one function gives the panes that a
step of the query needs. Coverage, `as_of`, trailing steps and the cache of rendered parts all go through that function.

| Option for a subquery | Verdict |
|---|---|
| A summary of the whole expression, kept by engines | Not built. It serves one range and one function, and late data would have to be repaired twice. |
| A range selector over the operand's table | Not built. Prometheus clears the reset hints of a subquery's histograms, which we would have to copy. |
| The same subquery over a selector of that table | Chosen. Prometheus's code decides what the function means, and monotone ones carry bounds as other functions do. |

An operand whose leaves all have `@` is evaluated at one step, and its column is shared by the others.

**The end of a range.** Its pane is complete about 5 s after it. Waiting would add up to 5 s. Moving `end()` back with the steps that are left out was built
(2ecd47c), and kept 45 of 45 refreshes on summaries. It was taken out again: it changes the values at every step, and the conformance test found 59.8 where Prometheus
gives 43.2, with an error of 0. So the operand with `@` comes from the agents for those seconds, and the rest from summaries.

Medians on the demo cluster (8 hosts), for 20 minutes at 15 s steps, on a busy machine. All settled points equalled raw's.

| Query | Raw | Summaries |
|---|---|---|
| Peak of `sum by (service)` over `[30m:1m]` | 126 ms | 5.2 ms |
| Peak of a p99 over `[30m:10s]` | 1,040 ms | 3.7 ms |
| Stable top 5 | 181 ms | 2.8 ms, or 52 ms while the end has no pane |

Summaries now serve 2,433 evaluations of Prometheus's suite, against 473 before.

**What stays raw, from reading the engine.** It treats an aggregation as constant over a range if its operand is, whatever its
parameter does, and leaves `end()` in a parameter unresolved. So `@` beside a computed parameter is raw. `@` inside a subquery
is raw too: `end()` there means the request's end, not the inner steps'.

**A leaf stops at its newest pane**, though a subquery's step may need only older ones. Beyond it, nobody knows which sources are behind.

**Wrong guess.** The random test's first failure looked like a bug in nested subqueries. It was a tie in `topk` between
standard deviations of zero, which Prometheus settles by the order of its series.
