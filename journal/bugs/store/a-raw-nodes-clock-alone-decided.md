# A raw node's clock alone decided (17.7)

**Replaced.** [`as_of` now takes the slowest clock](../../decisions/what-no-store-can-know.md), and [a vote judges samples](../../decisions/a-vote-on-a-samples-time.md).

**Found by** a model checking a record of requests. With only the raw node's clock an hour ahead, its own answers had an `as_of` an hour ahead, and a sample 50 minutes ahead was acknowledged.
With it an hour behind, every write got a 503, and status named no problem.

**Cause.** Engines check their clocks against others'. A raw node trusted its own, and agents let it overrule theirs.

**Fix.** Calls now carry their caller's clock. If a raw node's differs from all that it has heard in the last minute, by over 5 s, it goes by the nearest. Status names it from a minute on.
That takes a caller that reads heads and one that writes or confirms, so one wrong agent moves nothing. A vote was not built, since callers without certificates cannot be told apart.

**Test.** `TestARawNodesClockIsOverruledOnlyByAllItsCallers`.

**Left.** A raw node that is over 10 minutes behind still answers writes with 503. Its records and gaps take their times from its own clock, so a later sample could be lost outside any gap.
A raw node with no engine or controller is not corrected. Nor is one whose error some caller shares, as an agent on its own machine does.

**Undone in part (20.1).** At first the corrected clock also judged samples. A model testing that put all other nodes on one machine, 20 minutes behind:
the right raw node was overruled, and 8 of 8 good samples got 400. A 503 would lose nothing, but would stop writes that 0.4.0 takes. So samples are judged by
the node's own clock again, and one that is ahead still admits future samples. The test now demands that write, and was seen to fail.

**Undone further (20.12).** [The callers' clocks now only hold back `as_of`](callers-clocks-set-a-raw-nodes-time.md).
