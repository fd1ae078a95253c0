# History on its way was not charged (a part of 34.6)

**Found by** a model testing the budgets, which once saw an aggregator at 2,585 MiB under a ceiling of 2,112, while it built the plan of 500 teams.
In the other aggregator's profile, 47% of the heap was finished blocks. A model that reviewed the code found two more such paths.

**Cause.** Memory passed from one owner to the next with no charge in between. The account then learned of it only at the next collection.

| Memory | Charged until | Now until |
|---|---|---|
| A merge's finished blocks, on an aggregator | They were made | Their cache has them |
| A reply of history | It was read | It is merged. A withheld one is charged before it is sent for. |
| An engine's pulled history | It was merged | It has landed |

**Tests.** `TestAShardsResultsStayChargedUntilItsCacheHasThem`, `TestRepliesOfHistoryAreChargedUntilTheyAreMerged` and `TestPulledHistoryIsChargedToItsCaller` each fail without their charge.

**Not shown.** `aggregator-passes-its-ceiling-in-a-rollout.py` has never repeated the sighting, and was not run again: it needs 20 GiB. So these are the likely cause, and not a proven one.
The other half of 34.6, summary memory that passes its budget in a blow-up, is untouched.

**Cost.** A node that is short of memory now refuses such a reply, which is asked for again. While a withheld reply is read, it is charged four times its size, and not three.
