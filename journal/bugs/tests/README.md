# Bugs: faults of the tests

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [A planted bug was caught only by luck](a-planted-bug-was-caught-by-luck.md)
- [The history checker and the soak, held to the guarantees (8.2 to 8.4)](checker-held-to-the-guarantees.md)
- [The console's editor marked no error on a busy machine](console-missed-an-error-under-load.md)
- [CI failed on a machine whose clock was being stepped (8.1)](engine-clock-and-small-steps.md)
- [A review of the guarantees and of their checker](review-of-the-guarantees.md)
- [Two timers in one select kept a seed from replaying](two-timers-broke-replay.md)
- [`TestOneMergeServesBothCopies` was unsteady](unsteady-test-of-one-merge.md)
- [The ceiling tests killed nodes that were under their ceilings](ceiling-tests-capped-address-space.md)
- [A scripted test stopped catching its planted bug](claim-test-missed-its-moment.md)
- [The history checker excused too much, and lacked four kinds of fault](history-checker-excused-too-much.md)
- [The linter failed on a second clone, on lines that it had passed](lint-failed-on-a-second-clone.md)
- [Open: timeouts, refusals and a false direct source in the history checker](open-history-checker-under-overload.md)
- [The history checker asked an engine for scrapes while a loss was open](scrape-check-read-through-a-refusal.md)
- [One simulated seed in 240 did not replay](seed-did-not-replay.md)
- [Three tests failed now and then, on their own races](tests-that-raced-the-product.md)
- [The upgrade test failed on overloaded cores](upgrade-on-overloaded-cores.md)
- [A variance that Prometheus does not repeat](a-variance-that-prometheus-does-not-repeat.md)
- [The test of shapes swapped two series in one process of six](shapes-swapped-two-series.md)
- [The ledger took two NaNs for one](the-ledger-took-two-nans-for-one.md)
- [A failover and a pair raced their tests](a-failover-and-a-pair-raced-their-tests.md)
- [Two tests that missed what they were for](a-growth-and-a-copy-passed-their-tests-by.md)
- [The race detector crashed in a test of the controller](the-race-detector-crashed.md)
- [A story had a witness that was still on its way](a-story-had-a-witness-on-its-way.md)
