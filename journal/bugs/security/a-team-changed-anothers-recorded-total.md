# A team changed another's recorded total (36.12)

**Found by** a model that read the documents' limits, and shown by one testing the guards.

**How it showed.** One team recorded `service:orders:sum` for its service, and summed that metric. A second recorded the name for another service, and the total went from 5 to 1005.

**Cause.** The check asked only whether two rules could write one series.

**Fix.** A team's new or wider rule is refused if another owner records that name too, and has a rule with a selector that could select its series.
Rules that select their own series by a label, as Sloth's do, still share names. An owner who only reads the name is taken to want all of it.

**Test.** `TestATeamCannotAddToWhatAnotherReadsAsItsOwn`.

**Cost.** A team that records a name and reads all of it keeps later teams from that name, until an admin installs theirs once. Rules that run already are left alone.

**What is left.** A new tester showed that the total still changes if its owner does not record the metric, but sums what a sender or a third owner writes.
To refuse that too would let any reader of a shared name keep all other teams from it.
