# Trying to break the last mechanisms

**Problem.** Queries on all agents had run only against fakes. Queries on raw nodes, sheets, `auto`, export and rules' takeovers had few checks from outside.

**Method.** A model that wrote none of them drove `terrace up` on one busy machine, with builds from c1651f83 on. The scripts are not in the repository.
They made random PromQL, and hosts with resets, staleness markers, NaN, infinities, native histograms, series that change type or live for a second, and late and early samples.
Some hosts wrote through two agents, moved between agents, wrote directly, or were HA pairs.

While writes went on, `source=store` was asked before and after each answer. Only steps at which those two agreed were judged, which left out about 3,000.
Values had to agree within the stated bound, plus 1e-8 of their size and 1e-7 in the first runs, and 1e-6 and 1e-5 later. That is looser than the promise.

## What broke

No acknowledged write was lost, and no query's value was found wrong. Each find has a test that was seen to fail.

| Trigger | What happened | Now |
|---|---|---|
| An export's receiver fails one request in 40. | Each failure had all since the cursor sent again. With 14 hosts the cursor stood still for 9 minutes, and 2,120 of 89,071 samples had not arrived by the end. A limit on the receiver's rate does the same. | A batch is repeated by itself, for up to a minute. All 293,890 samples of a later run arrived. |
| A recording rule's group is renamed. | The old rule ended the series that the new one had just written. They were absent until its next evaluation, and an alert that read them was resolved and fired again. | A removed rule spares the series that a rule with its name and labels gives. |
| An alert reads `ALERTS_FOR_STATE`, and its engine is killed. | It was restored without `terrace_rule`, went back to pending, and showed twice in `ALERTS`. | Alerts never have that label. |
| An engine restarts, and a late sample has ended an alert's condition. | The engine evaluated the last time again. Its staleness marker met the stored value and was dropped, so `ALERTS` went on showing the resolved alert. | Such an alert ends at the next evaluation. |
| An unplanned graph of over 241 steps, such as `rate(x[5m])`, ends where a series changes between floats and histograms. | The estimate panicked, and the connection was closed. One of the first 6,000 random requests met it. | Fixed |
| A rule is removed while its engine is paused. | Nothing resolves its alerts, and Alertmanager must let them expire. | [Open](../../README.md#known-issues) |

The four finds in rules came from reading the code. Random kills found none of them.

## What held

| Mechanism | Oracle | Checked |
|---|---|---|
| Queries on all of 210 to 255 real agents | `source=store` | 869 answers, under 259 kills and pauses. The engine chose the agents for 34, and `--query-all-agents` did for the rest. All but 3 also had stand-ins. |
| `source=raw`, with no faults | `source=store` | 25,794 answers. How many the raw nodes evaluated was not counted. |
| Random plans, and queries that regroup, filter or shift them | `source=store` | 12,457 answers from summaries, and 1,795 that the plan gave to agents. One run had 26 hours of history. |
| `source=store` | A Prometheus server with the same writes | 14,432 answers |
| Remote Read on engines | A Prometheus server that reads through it, against `source=store` | About 5,600 answers, some with HA pairs |
| Live panes, on a folder and on MinIO with four logs | `source=store` | 10,597 answers from summaries and 541 from agents, under 108 faults. At some kills the end of an agent's file was cut off or zeroed: 6 files in all. |
| Among those, edits beside a plan of 150 queries | The same | 60 installs, 19 aborts and 6 rollbacks. Summaries gave 2,265 answers to edits' queries, and 1,041 to queries that were only drawn. |
| Acknowledged samples are stored, and no others | What was written. A histogram was known by its sum. | 9.4 million samples |
| Rules on three engines, under 34 faults | The script's own sums | 2,080 recorded points and states of alerts. No evaluation was missed, and no alert falsely resolved. |
| OTLP, and its export to a Prometheus server | A Prometheus server with the same 400 random requests | 5,011 samples, all alike |
| Quotas of 100 series, over 7 restarts of the raw node | Statuses and counts | No active series was refused, and no refused sample stored. Teams crept to 103 and 108. |

Twelve answers differed, and were taken to be allowed. Five were `topk` or `bottomk` of sketches: in the four that were looked into, the swapped members lay within 0.4%.
Four were `stdvar` of timestamps, off by about 3e-8. Three were `ceil` or `resets` against Prometheus, presumably on a tie.

**The check can fail.** With sheets and refreshes that ignore late samples, it found 231 wrong answers in a run of 2 minutes.

## Wrong guesses

- The store seemed to differ from Prometheus on histograms with staleness markers. That ended once Prometheus was sent one scrape to a request.
- Engines seemed never to choose the agents. Only those that are some source's first choice count towards the 200, which was 176 of 210 in one run and 200 of 230 in another.
  A raw node with one core also estimates for two. With 245 agents and heavier queries, all 25 went to the agents.

## Not tried

Real power cuts, cut links, wrong clocks, several regions, TLS, agents' own scrapes, Remote Write 2.0, OTLP in protobuf, steps too old for the agents, the expiry of `auto`,
quotas over several logs, `sources_behind`, and a real Alertmanager.
