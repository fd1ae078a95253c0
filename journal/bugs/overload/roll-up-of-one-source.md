# The roll-up of one source's backlog passed the ceiling (6.4)

**Found by** a model testing the store. One host sent 15 million samples in a minute, and nodes of 512 MiB took up to 539.

**Cause.** Records were rolled up after a minute or at 256 MiB, whatever the node's size. A roll-up holds a source three times more, and charged one copy, afterwards. Merges in memory charged nothing.

**Fix.** A log rolls up once its records take a tenth of the logs' memory. Merges charge first, and one that does not fit is left out.
A roll-up then saves the segments as they are, and uploads them with no copy.

A first version only charged for all three copies, and failed if they did not fit. Its script passed. But a cut ends with a roll-up of the next period, so by reading that could have stopped cuts for good.

**Tests.** `TestABacklogIsRolledUpInPartsThatSuitTheNode` and `TestARollUpNeedsNoMemoryForACopyOfItsSamples`.

**Cost.** A small node under a backlog writes more roll-ups.

**What remains.** A piece never splits a source, and loading pieces at a takeover is not charged.
