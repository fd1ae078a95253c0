**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A pair's target of 150,000 series fell behind for lack of CPU

**Found by** the independent check of the fixes to HA pairs, on saturated cores. It is a cost, and no stall.

Two real Prometheus servers with default queues scraped one such target every 15 s. They, the exporter and the cluster had 4 cores. One run of each:

| Build | The store was behind by | The agent's CPU in 123 s | Its memory |
|---|---|---|---|
| 3e0808c | 20 s | 59 s | 115 MiB |
| This one | 18 s | 128 s | 250 MiB |
| This one, beside two other clusters and a test run | 177 s after 4 minutes, and rising | 145 s | up to 853 MiB |

In the last run writes went on throughout. A profile had 44% of the agent's time in reads of the raw store, which a backlog takes and a steady pair does not. So an agent that has fallen behind needs more CPU to catch up than it did to keep up.
