# Two teams recorded one series (36.2)

**Found by** a model testing the guards.

**How it showed.** Each installed `quantile_over_time_by(0.99, latency{service="ITS OWN"}[1m])` under one name. Both were admitted, and both results have no labels.

**Cause.** The proof that two rules are apart took any function with no string argument to keep its labels. Its random test had 25 forms, and not this one.

**Fix.** [One table](../../decisions/one-analysis-of-a-rule.md) has a row for each function. A team's rule with anything else is refused.
Of two such rules that 0.5.0 admitted, the controller stops the later, as for [36.1](a-teams-second-group-was-not-checked.md).

**Tests.** `TestEverySeriesOfAResultHasItsShape`, `TestRulesOverlapUnlessALabelKeepsThemApart`, `TestEveryGroupOfATeamsTextIsChecked`.

**Cost.** "Later" goes by the last edit of each group, so a team that edited its group after the other's install is the one that is stopped.
