# A team installs with its own certificate

## Problem

Each of 500 repositories needed the admin's key, which can also shorten retention and replace any owner's queries. A trial as a platform
team named that as a reason not to replace Mimir. The aim: no team can change another's queries or recorded series, or take over a set share of a budget.

## Where it is checked

The engine that ends the TLS connection fills in the owner, refuses another, and marks the request. The controller does the rest, against the state
that the install is recorded on, so two teams that race cannot both pass.

The first design had only the check of the owner. Reading the code for other ways to reach a neighbour found these:

| Way | Now |
|---|---|
| `--rebuild`, or the API without `if_changed`, builds everyone's queries. | Refused |
| An abort that names a fold gives it up, whoever asks. | Refused |
| Tokens had one namespace, so two pipelines that both sent `build-42` silenced each other. | A team's tokens are its own. |
| A rollback or an abort brings back a rule whose name has been handed on. | Checked as an install is |
| A query that says it records `up` sends everyone's instant queries of `up` to raw. | Checked as a rule's name is |

## Recorded series and alerts

| Option | Why, or why not |
|---|---|
| Add an `owner` label to all that a team's rules write | The study's choice. It changes the series of a team that moves to its own key, and breaks its joins with senders' series. |
| A name belongs to the first owner who uses it | 500 teams copy one mixin, with one `InstanceDown`. That refuses ordinary use. |
| Have the store refuse a second rule's points | It finds the clash after the install, and reads already choose among drafts without a writer's help. |
| Prove from the texts that two rules of one name cannot give one series | Kept. It adds no label, and refuses at the install. |

The proof finds, for some labels, values of which every series of a result has one. They come from the rule's `labels`, and from matchers that the expression keeps.
Two rules are apart if they have such a label with no value in common. A label that only one has proves nothing on purpose: the owner of a whole metric
sums it, and would count the newcomer's series. `TestEverySeriesOfAResultHasThePinnedValues` checks the proof on 3,000 random expressions against Prometheus's engine.

### Wrong guesses

- **That a colon in the name keeps a rule off senders' series.** In a migration most recorded series come from a Prometheus, as a sender. A tester put `vector(99)` between a sender's samples
  and read 5, 99, 99, 99, 5. A rule that is new or wider is now checked against the senders' series of the last hour. A sender that begins later cannot be foreseen.
- **That `dialect.IsRecorded` says which names a team may record.** It includes `ALERTS`. The test caught that.
- **That the ruler writes only what rules name.** A count of series was four too high, and those were `terrace:rule:note`, which a team could have overwritten.

## The share

| Option | Why, or why not |
|---|---|
| Judge the `Use` that admission has already | That covers only the queries which the large plan lacks, so a team could grow by steps. |
| Divide the whole plan's use among its readers | Another owner's removal could then put a team over. |
| Plan the team in a room that is cut to its share | Nearly anything fits by leaving parts to raw, and the real plan then takes more. |
| Plan the team's queries alone, in the whole room, and read their use | Kept. It costs one more measurement and small plan for an install that needs something new. |

A check at the install alone would let a team install on an empty metric and then fill it. So every later plan checks again, for the teams whose summaries
add up to more than their share, and leaves their largest queries to raw. Queries that other owners have copies of are left out of that,
or one grown dashboard would go to raw for all 500.

The default of 25% is a judgement and not a measurement: it must not refuse the first teams of a small cluster. On the demo, Terrace's own dashboard passed it.

## Measured

One run of `terrace up --tls --demo --engines 2`, on four cores. 500 teams installed one after another, each with its own certificate, two queries and two rules of the
same two names. All were admitted. The command took 136 ms at the median, 568 ms at p99 and 943 ms at most. Nothing was measured on a large fleet.
