# Each time of a rule has its own outcome

## The problem

Mends, hindsight and alerts evaluate many times of a rule at once, and each dealt with a failed range in its own way. [Three bugs](../bugs/rules/one-time-decided-anothers-mend.md) came of that.

## The design

One function gives each time a *result*, *failed* or *unknown*. A failed time has no point, and is done. An unknown one keeps its point, and stays stale.

| Question | Chosen | Set aside |
|---|---|---|
| Do ranges go? | No, but only expressions that the analysis allows are asked as ranges, and a failed range says nothing. | Instants alone. Nine times of 40,000 series took 0.28 to 0.44 s as a range, and 0.2 s each as instants. |
| What is a failure? | An error of the Prometheus evaluator itself, which is a bare text. Limits, storage and panics all have a type or a cause. An error that is missed only keeps a point. | A list of texts had three of at least eight. Watching every iterator for errors would slow each query. |
| In which order? | The newest instant follows the first failed range, since an alert needs it most. The range is then halved. After three unknown times in a row, the oldest end is tried. | Halving first costs an alert four slow failures before its newest time. |
| How does a blocked time hold up no other? | Times that were tried in vain go after all others, and are tried again once those have had their turn. | Marking the untried ones too left the times between two blocked stretches wrong for good. |
| Where do markers go after failed times? | A mend that changes a point before such a time makes the next lookback stale. | One time in each turn needs 20 turns to cross five minutes. |
| What of `ALERTS` after an unknown time? | Hindsight runs its two bounds anew from there, and keeps the times at which they differ. | Failing the whole task lets one time block 240. |

Prometheus writes a marker however long a rule has failed. A mend writes none after the lookback, where no query could see it, and the seeded test leaves those out.

## Points that release 0.5 has spoilt

Nothing says which they are, so every group's last 50 hours are evaluated once more. Dropping the marks would have done that too. But the lag of mends would then have shown 50 hours,
and one old time that is too costly for raw would have held a mark back. So the review has a note of its own, takes one window in a turn, and gives a window three tries.
It goes from the oldest, since those pass the age for mends first. Release 0.5 ignores the note, and a mark without it starts the review again.

## What it costs

If the store fails, a call makes five queries. A rule whose ranges always time out learns that anew for each 240 times.
