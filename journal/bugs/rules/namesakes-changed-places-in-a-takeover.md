# Namesake rules changed places in a takeover (the rest of 11.10)

**Found by** the model that made the first fix.

**How it showed.** If a group changed engines at an edit of two rules with one name, the untouched rule's alert was resolved.

**Cause.** Ids followed the order, and only the engine that ran the group knew how an edit had exchanged them.

**Fix.** The controller gives each namesake a number that it keeps, as it does for groups. The exchange of ids in engines is deleted.
Two notices of one alert could also tie in the mirror. Each now has a later time than the last.

**Test.** `TestAnEditOfItsNamesakesDuringATakeoverLeavesAnAlertAlone`, `TestARestartJustAfterAnEditOfItsNamesakesLeavesAnAlertAlone`, `TestOfTwoNoticesAtOneMomentTheLastCounts`.

**Cost.** An optional key, `rule_numbers`, in catalog records of format 6.
