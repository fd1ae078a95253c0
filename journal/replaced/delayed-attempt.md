**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A delayed attempt stored what its agent had been refused

Found by the independent check of the write path.

## How it showed

At the series limit, the network held one of an agent's requests for 15 s. The agent gave up on it and settled the batch with a 429. Then the old request arrived and was stored.
Summaries counted 7,464 and raw 9,952.

## Cause

A refusal for now is not final, and nothing told an abandoned attempt from a live one.

## Fix

Each attempt names its sender and that sender's newest position. The embedded store refuses it if it has a later marker of the sender. Attempts and markers of one sender take turns,
so once a marker is stored no earlier attempt can add anything. It reads the marker from the TSDB each time, which makes the fence as durable as the marker, with no state of its own.

A failure that stored nothing says so in a header, and the route takes four times what a sender may send. So an agent can send each write whole, and take such a refusal as the store's decision.

Whole writes first broke the store: 5 million samples in one transaction of the TSDB killed one that was held to 1 GiB, in the tests at the edge of each limit.
A large write is now committed in parts of about 400,000 samples, and [hidden from reads](late-write-shows-in-part.md) until the last. `TestAWriteOfSeveralTransactionsShowsWhole` shows both.

## Tests and cost

`TestAnAttemptOlderThanItsSendersMarkerIsRefused` and `TestAForwardedWriteMayPassTheLimitsOfASender`. Each write costs the store one more look-up. Earlier agents send no attempt, and are not fenced.
