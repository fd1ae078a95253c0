# Testers of 0.5.0 and of its fixes

Each report is by a model that had not written the code, and had half an hour to an hour on a busy machine. They stand as they were written.
[The ledger](../../bugs-of-0.5.md) has the state of each find. Only the scripts of open bugs are kept.

- [0.5.0: rules, plans and answers](rules-plans-and-answers.md)
- [0.5.0: the operator's tools](the-operators-tools.md)
- [0.5.0: the limits](the-limits.md)
- [The fixes of keys and counts](fixes-of-keys-and-counts.md)
- [The fixes of the export](fixes-of-the-export.md)
- [The fixes of the ruler](fixes-of-the-ruler.md)
- [More fixes of the ruler](more-fixes-of-the-ruler.md)
- [The fixes of the store](fixes-of-the-store.md)
- [The fixes of overload and budgets](fixes-of-overload-and-budgets.md)
- [Late fixes of gaps and pages](late-fixes-of-gaps-and-pages.md)
- [Rollouts after the redesign](rollouts-after-the-redesign.md)
- [Values after the rewrite of evaluating and merging history](values-after-the-rewrite.md)
- [Fixes of a lost region, backlogs, lag, tables of sources and an old disk](lost-regions-and-backlogs.md)
- [The mends of the last testers' finds](the-mends-of-the-rollout.md)
