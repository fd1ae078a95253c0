# A busy agent answered good writes with 413 (1.4)

A model testing overload found it, with busy-agent-answers-413.py. On 0.4.0 and four cores, 5 of 50 good writes got a 4xx,
and 5,000 of their samples were not stored. Senders do not retry those.

The transport called any refusal of memory for a reply `too_large`, and the agent made that a 413. Joint reads, the merge of
replicas and the room for merges made the same mistake.

A passing shortage is now `no_room`, which becomes a 503. `busy` would not do, since callers that can ask for less should
still do so. A write to several logs reports a failure that a retry could mend before one that is final. An agent's spent
share of the processor, which was `over_budget`, is `throttled`. The reply's room is still not reserved with the request's,
so such a write costs a retry.

`TestAReplyIsTooLargeOnlyIfItWouldNotFitOnAnIdleNode` tests the transport's code.
