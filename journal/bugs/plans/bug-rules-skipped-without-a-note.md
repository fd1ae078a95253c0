# Rules and dashboards were left out of a plan with no note

**Found by** the independent check of clients.

**How it showed.** `terrace plan check` said nothing of a group whose `rules` was misspelt or lacked its dash, nor of a ConfigMap's dashboard that had only library panels.

**Cause.** Anything but a list under `rules` read as an empty list. A ConfigMap's strings were read only if they had an `expr`.

**Fix.** Each gets a note, as do a rule in the place of a group, and `groups` that lacks its dash.

**Test.** `TestNoRuleOrDashboardIsLeftOutWithoutANote` in `internal/planning/importer`.

**Cost.** None.
