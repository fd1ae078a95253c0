# Two timers in one select kept a seed from replaying

**Found by** CI. `TestASeedReplays` failed on seed 10, always at the same call. Beside other work, 8 of 24 runs failed, a few also on seeds 2 and 7.

**Cause.** A request that waits for a silent store had two timers in one `select`: one to probe again each second, and one to give up after two. Both fall due together. Their order varied between runs, probably because a `select` sets its timers in the order of their channels' addresses. So one run sent a last, useless probe and the other did not.

**Wrong guesses.** The order in which a context cancels its children was already fixed. Keeping the runtime's own goroutines off the front of the queue changed nothing. Comparing all goroutines' stacks in the two runs, just after they parted, showed the probe at once.

**Fix.** One ticker does both. The test is unchanged, and passed 32 runs of 32 under the same load.
