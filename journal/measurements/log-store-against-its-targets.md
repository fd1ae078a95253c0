# The log store against its targets

[The manual](figures-of-the-parts.md#the-store) has the runs. Nothing has been tuned, and no agent uses the store yet, so a stand-in made each agent's calls.

| Target | Result | |
|---|---|---|
| 12 cores for 40,000 hosts, with blocks and merging | 16.4 to 16.9 with no cut, on a saturated machine. One of the 16 logs took 1.02 over an hour with cuts, which makes 16.3. | Missed |
| 64 GiB | 33 GiB after three minutes. One log lasted the hour in 4 GiB, which makes 64. But it refused some writes until a cut, and that leaves no room for a takeover. | Missed, with that room |
| Under half of VictoriaMetrics's processor time | 0.71 at 2,500 hosts, and 0.93 at 250 | Missed |
| Acknowledgement on a bucket: p99 300 ms | 340 ms at 15,000 hosts, on a shared machine | Missed |
| On a folder: median 10 ms | 6.3 ms; 11.5 ms on a busy machine | Met |
| Writes resume in 15 s, with none lost | 16 s and 22 s after kills, 57 s after a pause on an overloaded machine, and up to 139 s on a saturated one. None of 3.5 billion samples was lost. | Missed |
| A folder starts in 3 s | 0.5 s; 3.1 s on an overloaded machine | Met |
| A day loads in half the time | 0.59 of the embedded store's time, and 0.35 of its processor time, with no agents | Not measured as stated |
| No query over 1.25 times the embedded store's | Eight of nine. One series takes 1.29 times, or 0.1 ms more. | Nearly |
| Look-ups within 1.5 times Prometheus's | 1.7 to 3.0. `limit=100` takes under a millisecond. | Missed |

Not measured: reads of blocks beside the peers, reads during writes, and merges of whole two-hour windows or of days at full size.

## Wrong guesses

- That 40,000 senders fit on one machine. They did for a prototype with no TLS. Now the senders, MinIO and the kernel take the cores that the nodes would need to catch up. Times at full load need a second machine.
- That judging would be the cost. In a profile of one log, decoding Remote Write took 57%, and judging and recording 18%. Each write builds and checks the labels of 1,500 series that the owner already knows. That is the first thing to change.
- That a takeover is its 10 s of silence. Replaying a full log's first minutes took 3 s with cores to spare, and 11 to 42 s without.
- That series are small. A first run kept 1.4 GB live for 3.75 million, so they are now packed.
