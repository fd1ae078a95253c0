# Open: timeouts, refusals and a false direct source in the history checker

**Found by** the history checker at 9924d6b, with seed 60173, at a load average of 200 to over 300 on 28 cores. [Its runs](../../replaced/runs-of-the-history-checker.md#the-last-run) have the counts.

| Fault | How it showed |
|---|---|
| `cut the power of Cortex under killed controllers`, `lose a replica's disk after another froze`, `kill a ring under two writers` | 19, 11 and 22 queries timed out. |
| `pause a replica under a stand-in with blocks in a rollout` | 8 timed out and 115 were refused, and 15 and 8 more with no fault under way. |
| `pause a replica of a ring with blocks in a rollout` | 12 were refused, as the store had not answered for 7 s. |
| Three others, and once with no fault | One query each timed out or was refused. |
| `restore raw and the catalog` | 3 s after the restart, while the loss was open, the leader took in one host as a direct source. Its answers were right. |

**Cause.** Not traced. Overload may explain all but the last, but no run on an idle machine has shown that. In the last, the store's backup may have had a host whose claim the catalog's lacked.

**Fix.** None has been tried.

**Test.** Only the history checker shows these.

Both stores have since been replaced. [The same overload on the log store](../../measurements/history-checker-on-the-log.md#overload) has a likely cause.
