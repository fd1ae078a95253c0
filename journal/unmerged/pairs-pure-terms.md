# Pure terms for HA pairs: built, and not merged

[pairs-pure-terms.patch](pairs-pure-terms.patch) applies to fa30e3c4. It replaces the merge by a rule of 742 lines for 2,141, which a brute-force oracle
checks bit for bit. [The decision](../decisions/pairs-grade-short-rounds.md) has its numbers beside the other designs'. It has more flaws than the merge that it replaces, and it conflicts with drafts.

1. At each moment, a read shows a target as one replica sent it, the leader, and takes nothing from another.
2. The leader is the replica furthest in time from a fault of its own: being new, missing a round, or failing more scrapes than another.
3. A fault counts from 4 minutes before it is found until 5 minutes after it ends, and the first name wins a tie.
4. The lead passes at a scrape of the new leader: a series that it lacks ends there, and a round that both have stays with whoever led when it began.
5. For `rate`, `increase`, `irate` and `resets` alone, the new leader reads as no lower than the old one's last value, for 5 minutes or until it falls itself.

Read witness.go, elect.go and merge.go in internal/storage/replica, and then rule_test.go and promise_test.go in test/system/pairs.
[pairs-rivals.patch](pairs-rivals.patch) goes on top of it, and adds the models of the other rules.

    go test ./test/system/pairs -timeout 1h -run 'EveryRead|RuleInvents|SoundPartner|WildWrite' -first 4400000 -worlds 3000
    go test ./test/system/pairs -v -run RivalsInTheOracle -first 910000 -seeds 200 -rules built,mimir,thanos,evaluation,arrival

| What it gains | What it costs |
|---|---|
| Its statement equalled every read in 3,000 fresh worlds, and five planted bugs were caught. | 119 flawed worlds of 600, for 43 |
| An agent's live pane of a pair takes 74 to 78 ms, for 154 to 159 (`BenchmarkReplicas`, three alternate runs on a busy machine). | Seven scripts of closed bugs fail again, including 3.8's. A second pair on one target is hidden for good. |
| The package has 1,983 lines for 3,384. | The owner keeps about 15 minutes of beats in memory, which no account covers. |
| | Some ceiling of the oracle was raised in 14 of 29 entries, and 18 tests were deleted. |

**What to try next.** It has not been combined with [grades](../../docs/formats/replicas.md#grades). With ideal ones it had 196 flawed worlds of 3,000, where fa30e3c4 has 335.
Data without grades would still read worse than before.
