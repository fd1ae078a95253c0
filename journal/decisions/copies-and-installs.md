# Copies of a dashboard, and installs that build nothing

## Copies

**Problem.** Each team keeps a copy of one dashboard with its own name in the matchers. Every copy had its own summaries, so 200 were refused. 500 copies of a dashboard
of 40 queries are 20,000 queries, twice the limit, before any planning starts.

| Option | Outcome |
|---|---|
| Raise the limits, and let the search find the sharing | Not built. The search shares only with a wider summary that some query proposes, and none does. Planning takes 0.75 ms a query, so 15 s here. |
| Fold in the importer, before variables are expanded | Not built. Copies often differ in a constant variable, which shows only afterwards, and the admin API would not gain. |
| Fold expanded queries by their tokens, in the planner | Chosen (6fe6635). Lexing 20,000 queries takes 0.5 s. The command folds before it sends, so a copy travels and is stored as a name and a text. |

A matcher that differs can be left out or widened to a list. A list never selects more than the copies did: two queries for two of 250,000 customers must not
become a summary of them all. But 500 names in each of 200 inputs would go to every agent, and each new team would need a generation. So up to 32 values are listed.

500 copies of a 36-query service dashboard with four drop-downs, on a busy 32-core machine:

| Step | Time |
|---|---|
| Reading the files, at first | 11.6 s, of which 8.4 s matched the same macros again for every panel width |
| `plan check` for the default fleet, with the macros found once and targets expanded in parallel, on 2 cores | 3.8 s |
| `plan install` on a running cluster; the leading controller peaked at 163 MiB | 4.1 s |

**A wrong guess.** The first fold still ended in "more than 20000 different summaries". Two panels were a `topk` over a sum, whose need is marked as one that leaders
could serve, and the check that the widened form serves the original took the mark for a restriction. Two panels that do not fold are enough to pass the limit.

A plan used to carry all its queries to every agent. It now has only the error targets and recorded names that engines read.

## Installs

**Problem.** Renaming a panel rebuilt a day of every summary.

Comparing the new plan with the old is not enough: sizes are measured again, so the same queries can get other roll-ups than they got on an empty cluster. Comparing the
queries is not enough either: a new p50 beside a p99 needs nothing. So there are two tests. If the queries have the same needs, whatever their names and order, nothing is
measured and the report's rows are renamed. Otherwise they are planned, and a generation that has just those summaries is kept. One case is still missed: a harmless
change on a fleet whose sizes have moved enough to change the plan makes a generation.

Engines keep a generation's plan for its life, so a changed error target or recorded name makes a generation even if the summaries stay.

An automatic plan read the generation's queries before it took its turn, and would have undone a rename that came in between. It now checks that the record is still the same.
