# A team's second group was not checked (36.1)

**Found by** a model testing the guards.

**How it showed.** A team posted a whole rule file as one `text`. Its second group recorded `up` and another team's series, which then read 5, 99, 99.

**Cause.** The checks read the first group of a text. The engines had another reader, and ran all.

**Fix.** Both use `rulegroup.groupsIn`, and the checks go through every group.
The leading controller checks again each team's install that 0.5.0 made. It takes out the rules that fail, and status names them as `rule_stopped`.
It also takes them out of the team's ended versions, since a name that a team has had is one that it may use.
The recording rules of later groups that pass are made to [yield to senders](a-teams-rule-mixed-with-a-later-sender.md). A new tester found that the first fix left those writing a sender's series.

**A wrong guess.** The tester and the review both proposed to refuse a text with several groups, and to run only the first of a stored one.
But the admin API's page never said that a text has one. An admin's program that posts whole files would have been refused, and would have lost its alerts at the upgrade.

**Two leads of the tester were real too.**

- A team that had a name could take the labels of another's removed rule at once. It now needs a rule of its own that covered them.
- A query with an invalid `copy_of` skipped the check of the share, and then made the request panic. It is refused.

**Tests.** `TestEveryGroupOfATeamsTextIsChecked`, `TestRulesThatWereAdmittedThroughAHoleAreStopped`, `TestNoTwoTeamsRecordOneSeriesWhateverTheySend`, `TestATeamCannotSkipItsShareByAnInvalidCopy`.

**Cost.** An intruding rule runs until a controller of this release leads. Its earlier points stay. A rule in a later group that an admin had handed to the team
is stopped too if it fails the checks, since nothing recorded who installed it first.
