# The newest true answer, at once (5.11, 21.1, 25.2)

## The problem

A study of large failures took the bucket from 200 agents for three minutes. After the first minute all 3,813 tables were refused.
Graphs were drawn with their age, but took 2.5 s at the median. No answer was wrong, and whoever was on call could see little.
There were four causes:

- Only a range query could have an old answer.
- It was tried only after raw samples had failed, and a store that was known to be silent still got 2 s.
- One point whose bound missed the target, or left a threshold open, had the whole graph refused (21.1).
- So did one step without a usable pane: after a very late sample (5.11), or behind the newest pane after an outage.

## The decision

A request for drawing that gave no `max_lag`, and is refused for lack of raw samples, is evaluated again on summaries of any age.
`execution/query/dated.go` has the rules, and [the API's page](../../docs/reference/api.md#requests-for-drawing) the promises.

| Question | Options | Chosen, and why |
|---|---|---|
| A graph with a hole | End it at the hole, as a prototype did. Or leave out just the hole. | The second. After an outage the newest steps are what people look for, and they come before the hole is filled. |
| How a client learns of it | A warning alone. Or a list too. | A list, `left_out`. Without it a checker must excuse any missing point of such an answer, and could not judge it strictly. |
| An instant whose own pane is missing | Always give an older pane. Or only near the present. | Only if the time is within `max_lag` of `as_of`, or later. Yesterday's noon must not stand for yesterday's two o'clock. |
| `as_of` when rounds are ahead of the panes | The round's. Or no later than the time asked for. | The second. The first would say that the time asked for is covered, beside a pane that is minutes older. |
| An instant whose newest pane is undecided | Refuse. Or go back. | Go back up to 12 panes, but never to an empty result: "no service is over the threshold" is just what the newest pane leaves open. |
| Not waiting for raw | A short time limit for all. Or a recorded fact. | The fact: the store's probe has gone unanswered. A limit would turn slow and healthy reads into old answers. Only a query of a few hosts has one, of 200 ms, since its logs may be up. |
| If there is then no dated answer | Refuse. Or try raw after all. | Try it, so that the short cut adds no refusal. |

Results with a wide bound never enter the cache of rendered parts, which fresh answers share.

A dated answer is not a floor for later ones, and has none. So a panel can go back in time, but only with a warning.

## What it does not do

- A graph with `@ end()` is refused while the pane of its end is missing. A ranking at an earlier time would not be that query's answer.
- A query that the plan serves by agents has no panes, and so no dated answer.
- A graph with a hole is evaluated on the engine that was asked, from its holders' tables, and is not rendered in parts. That costs more.

## How it is checked

`TestDatedAnswers` compares each case with Prometheus. The fleet's checker and the simulation's judge hold a dated answer to its
own `as_of`, bound and `left_out`, at every other step as strictly as any. Each shortfall must have its own warning, and the checker
still counts the answer as one that did not arrive. Its tests have a wrong answer for each rule.

## A young answer that stopped short (29.1)

The history checker failed once, after a restore: "a range that ends in the future lacks its steps". The graph had a hole, so it was dated,
and warned of the hole. It also ended at its newest pane, three minutes before the end asked for, and said nothing of that. The warning
`is out of date` was given only to an answer over `max_lag` old, or one with no other warning, and this one was 51 s old.
Reading the checker's other rules beside the code showed a twin: an instant with a wide bound, asked for a time ahead of the engine's clock.

Both now warn whenever they end earlier than a fresh answer may, and say where they end. Listing the future steps in `left_out` was the other
option. It would have made `evaluated_at` a time that has not come, and `sources_behind` is counted at that time.

A random run needs a rare request during a rare state to find such a flaw. `test/faults/shapes` draws both evenly, with no cluster, and has
the same checker judge 4,000 answers in two seconds. It found this flaw in 15 of them, and each of five others that were planted to try it. Its 40,000 answers of
the long form found nothing more. It has no agents or raw nodes, and no census, so it does not check `via: agents` or `sources_behind`.
