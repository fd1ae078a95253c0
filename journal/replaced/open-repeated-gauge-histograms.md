**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Open: a large repeat of gauge histograms holds up an agent on Cortex

**Found by** a rerun of the script of [a batch that stopped an agent](bug-one-batch-stops-an-agent.md), on 4 cores that seven clusters shared.

**How it showed.** A repeat of 10,000 gauge histograms, each with a bucket that had emptied, got a 503. The agent took no other write for 49 to 78 s, and then went on. With less load the repeat got a 204 in 10 s. Nothing was lost.

**Cause.** Cortex pads such a sample, and then answers its repeat with a 400. A 400 names one series, so `confirm` cuts the request until each has an answer of its own: about one push a series.

**Fix.** None has been tried beyond the earlier one, which keeps the progress from one attempt to the next. Taking a read for proof would acknowledge a sample that one replica alone may have.

**Test.** `test/known/cortex/repeated-gauge-histograms-hold-up-an-agent.py`, with 30,000 series.
