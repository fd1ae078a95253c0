# An install that could not fit was admitted (5.9, partly fixed)

A model testing the tiers found it, with edit-admitted-whose-fold-does-not-fit.py. One team removed a large query, another was given
its room, and the first put it back. The next fold sent the second team's query to raw.

**Cause.** An install was judged only by the queries that the large plan lacked. An abort was not judged at all.

**Fix.** An install or a rollback that brings back such a query is checked against a plan of all queries. So is an abort that brings
back a query, if anyone has installed since.

**Test.** `TestAQueryThatWasRemovedCannotComeBackToRoomThatAnotherWasGiven`.

**Cost.** Such an abort takes as long as a plan, and can be refused.

**The rest of 5.9** is in [guessed sizes](guessed-install-became-active.md) and [skew](skew-was-not-measured.md). Plans that cannot keep up are still admitted, and that was not tried.
