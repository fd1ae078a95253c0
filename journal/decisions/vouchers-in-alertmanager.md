# A cut-off engine asks Alertmanager whether another runs the rules (4.11)

## The problem

An engine that reaches only Alertmanager sees the store and the other engines die. If they have, it must say so and repeat the firing alerts.
If it is only cut off, it must do neither. Release 0.4 [listed Alertmanager's alerts](../bugs/rules/a-cut-off-engine-reopened-alerts.md) before each repeat.
That left a false `TerraceRawStoreDown`, and a resolve that was undone if it fell between the list and the repeat, or before a restart of Alertmanager.

The study of the rules called the two histories alike, and proposed to state a limit. They are alike to the engine, but not to Alertmanager, which
hears from both sides. Only the healthy side never told it anything.

## The options

| Option | Outcome |
|---|---|
| A repeat that cannot reopen a resolved alert | Alertmanager has no conditional write. Its merge lets the younger notice win. |
| Repeat only alerts that are about to expire, which shows that nobody else does | It closes the race, but not the restart, and says nothing if no alert is firing. Not built. |
| Give repeats and resolves different seconds of the clock | It rests on clocks, and delays resolves. Not built. |
| The healthy engine sends an alert that a peer is missing | Every restart of an engine would notify somebody. Not built. |
| **The healthy engine keeps a silence that matches nothing (chosen).** | A silence is the one thing that Alertmanager stores and shows without notifying anybody. |

An engine that reaches the store, and has missed another for 3 s or hears that it lacks the store, renews its voucher every 5 s. An engine that
lacks both the store and a peer looks every second. While each Alertmanager that answers shows a voucher of an absent engine that is under 15 s old,
it gives up all groups, its built-in one too, and so sends nothing. Age is by Alertmanager's own clock.

The first version had to find the voucher within 2 s, before groups move, or the old race was open. Now an engine repeats nothing in the first 18 s
of a cut, which covers a request that takes all the time that Prometheus allows by default.

A real silence of `TerraceRawStoreDown` would have been simpler, but would also silence another cluster's true page. The voucher names the store.
To drop the notices on their way out was the first plan. But the engine would have mirrored them, and another would have sent them on its return.

Prometheus's notifier lends its clients, with their credentials, only for a request. So an errand travels as a notice, which is taken out before the request goes on.

## Results and costs

On real processes, with a real Alertmanager and an engine cut off by a packet filter for over 100 s, there was no page at all. `TestACutOffEngineDoesNotPageThatTheStoreIsDown`
was marked as an expected failure, and passes.

- Each restart of an engine leaves an expired silence or two in Alertmanager.
- If the healthy side dies during a cut, the cut-off engine pages up to 15 s later than before. It repeats only alerts that it has heard of in the last 4 minutes.

## What is left

- If Alertmanager refuses the silences, engines do as in 0.4. Tests of that remain.
- If no engine that reaches the store also reaches that Alertmanager, the cut-off engine pages. That Alertmanager then hears just what it would if the store and the other engines had died.
