# Input just within a limit

## The problem

Limits had been tried with input past them, which is refused before it costs anything. Input just within them is what
takes memory. Sent to nodes that may each allocate 1 GiB, it killed one in five ways.

| Input | What died | Cause | Now |
|---|---|---|---|
| 120 native histograms of 1 MiB | The agent and the raw store | A bucket was counted by its one byte in the request. | Counted as 24 bytes. |
| A plan check of 50,000 different sums | Each controller in turn, as the engine tried the next | Planning held 430 MiB, and the collector doubled that. Neither tokens nor summaries were limited. | Both are, and text is 4 MiB, not 32. |
| A query of under 2 million series | An engine with `--memory 512MiB` | Only the limit on points followed `--memory`. | So do series and samples. |
| Nine queries of 8 million points at once | The same | The number at once followed the cores. | It follows `--memory` too. |
| Four at once, with more queued | The same | A query gave up its turn before its answer was sent. | A large answer keeps it, for up to 2 minutes. |

## Wrong guesses

Counting a bucket as 8 bytes, its size once decoded, passed once. On the next run the raw store died reading the 15 histograms
that this let in. With 5 it peaks at 330 to 440 MiB.

Lowering the limit on a plan's forms looked enough. But one form can hold two thousand sums, so forms bound nothing. With a limit
on summaries and 8 MiB of text, controllers still died: the report repeats each expression, and came to 85 MB.

A write cannot wait for more room while it holds some, since two such would wait for each other. It takes more only if that is
free. Otherwise it gives all back, waits for four times what it had reached, and is decoded again.
