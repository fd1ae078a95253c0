# Runs of the history checker

[Guarantees](../docs/guarantees.md#results) has the latest. These came before it, all with seed 60173, and none made every fault twice.

| Commit | Faults | Right answers | Wrong | Samples read back | Lost | Clusters that failed |
|---|---|---|---|---|---|---|
| a83fb03 | 307 | 207,084 | 321 | 27,188,956 | 1,379 | 6 of 45. A second power cut took samples that had been sent again ([lost writes](lost-writes.md)). One read began while agents were sending again. Two answers showed part of a write after clocks were ahead. A controller at a new address did not join. One warning was right, and the checker wrong. |
| 0292e33 | 254 | 161,390 | 0 | 21,771,127 | 0 | 3 of 36: [a count](bug-sources-behind-from-another-round.md), [a refusal](bug-new-leader-reopened-a-loss.md) and [omitted warnings](bug-loss-warnings-omitted.md). |
| a922847 | 249 | 164,843 | 0 | 20,924,857 | 0 | 3: [a refresh](bug-floor-hidden-by-an-earlier-note.md), [a count](bug-backlog-outlived-its-end.md), and [a check that was wrong](scrape-check-read-through-a-refusal.md). |

At `-clusters 7` on 28 cores, the checker's own clusters take the load average to about 300. Each failure under that load had a cause that could be traced from the kept records.
