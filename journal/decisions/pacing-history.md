# Pacing history

## Problem

Between machines at 500 Mbit/s, a rollout took the p99 of queries from 89 to 311 ms while processors were idle. A batch of history arrived from all shards at once, and filled the engine's link.
Priorities order work, but not packets.

## Options

| Option | Why, or why not |
|---|---|
| Read replies slowly | Not built. Megabytes still arrive at once, into the socket's and HTTP/2's buffers. |
| Slow down when round trips grow | Not built. A busy processor looks the same, and history would crawl on the machines that most need it done. |
| Probe the link's speed | Not built. A probe long enough to measure fills the queue that it is there to keep empty. |
| A set rate, kept by the sender, with turns given out by the engine (46c3998) | Kept. |

The turn comes from the call that replaced warming: a large reply is held back, and only its size is sent. The default of 24 MiB a second is 40% of the slowest link that Terrace is measured on.
Loopback has no link to fill, and is not paced.

## Measured, and what is not shown

    go run ./test/compare run links --no-peers --terrace PACED --against UNPACED --loads calm,rollout --hosts 250 --day 8h --rounds 1 --phase 5s --seed 7713

Four engines behind links of 500 Mbit/s on one machine, eight shards, 8 hours of history, and 50 queries a second. One run each, with a load of 75 to 130 on 32 cores.

| Merge in the region | Paced | MB into engines | p99 calm, and in the rollout | p50 in the rollout | Day graphs; every step |
|---|---|---|---|---|---|
| On (7473bf3) | Yes | 465 | 64 and 70 ms | 3.8 ms | 25 s; 77 s |
| On | No | 454 | 64 and 72 ms | 4.1 ms | 18 s; 43 s |
| Off (e4ae8e0) | Yes | 1,418 | 47 and 55 ms | 3.2 ms | 8 s; 29 s |
| Off | No | 1,413 | 60 ms, and no figure | 7.4 ms | 7 s; 23 s |

So the p99 is within twice its usual. But with the merge on, so little reaches the engines that the pace gains nothing at this size, and the paced rollout was slower by more than its bytes explain.
The machine's load changed between the two, which may be all of it. With the merge off the pace halved the median. The setting in which the 311 ms was seen has not been run again.

## What the runs found

The last row has no p99 because 34 of its answers were wrong, and the third had 4. The upgrade test gave about 20 in each of three clusters. All were the newest panes of long windows, a few percent low.
The difference was exactly the pods that had ended within the window. A memo keeps those as ready-made panes. One that was made for a short run of coarse panes had them only at whole minutes, and was then
found under the same name by the live panes between. The fault had been there since coarse steps were added. A memo's name now includes its grid (be35586). The table's runs were not repeated.
