# A ruler recorded points that lacked acknowledged samples

The fix below has since been [replaced](../../decisions/rulers-wait-for-a-round.md), with its tests.

**Found by** the independent check of clients.

**How it showed.** A sender batched for 20 s, and vmalert asked 30 s back. While the aggregator was paused for 25 s, it recorded 1,980 for 3,000, and that stayed.

**Cause.** A ruler's request was held to its time, but took any pane that `max_lag` allowed. A ruler reads no `as_of`.

**Fix.** The delay is taken from how far back the request asks, in steps of 5 s up to 30 s, and the panes must reflect every write of all but its last second. The request asks for a round and waits for it, or is answered from raw.
From 16 s after the delay it does not wait, so a stalled tier does not hold up each rule of a group.

The first fix did so only from 29 s on. Its independent check set a delay of 20 s, and got 14 short answers in two pauses (`TestARulerWithAShorterDelayGetsTheWritesOfIt`).

**Not chosen.** Demanding every write up to the request. A group's rules run one after another, and each would wait for a round of its own.

**What is left.** A write that is acknowledged over 29 s after the time, or after the last whole step of a shorter delay, and before the request, can still be missed. `max_lag=0` avoids that. `TestARulerWithALongerDelayGetsTheWritesOfAllOfIt` is marked as expected to fail.

**Test.** `TestARulersAnswerReflectsTheWritesOfItsDelay` in `internal/execution/query`. The finder's script had 62 wrong points of 588 in six runs before, one of which had none, and none of 580 in six runs after.

**Cost.** A ruler's first request for a time may start a round. With no fault, 136 of 138 requests came from summaries and took 0.84 s in all, against 137 and 0.02 s, in one run each.
While rounds stall, rules go to raw sooner than before, and a large fleet may refuse them. That was not measured.
