# Open: the lead of a pair's rules passes to a replica that knows less

**Found by** the last independent check of HA pairs, at a922847, with real Prometheus servers. All four came with the [gathering of leads](bug-replicas-wait-for-each-other.md) or its mends. Each showed twice.

| Trigger | How it showed | Cause, by reading `senior.go` | Script in `test/known/clients` |
|---|---|---|---|
| A replica is added within 5 minutes of the leader's restart. | Recorded counters fell: an `increase` of 30,042,871 for 18,667. b7dc982 passes. | `outranks` counts a first start as no break. | `new-replica-takes-rules.py` |
| A rolling restart on empty disks. | The same: 30,443,763 for 20,501. b7dc982 passes. | Both have had a break, so the count of groups picks the one that has just come back. | `rolling-restart-resets-counters.py` |
| A target has stamped series, and a rule that keeps `instance` and has no colon. No fault. | The lead passed 55 and 68 times on 24 hosts, and about 40 scrapes were stored under an interval apart. d734587 passes. | `hasPlainRules` makes `noteBreak` take uneven stamps for breaks. | `plain-rule-flaps-the-lead.py` |
| The leader is paused for 8 s, and the other cannot reach some targets. | A recorded `sum(up)` went between 2 and 3 from then on. d734587 is off only once. | The pause is a break, so the other outranks it. | The first script with `SHAPE=blind` prints it, and does not fail. |

**Fix.** None has been tried. For the first two, a first sighting could count as a break, and the older of two breaks lead.
Taking the gathering out would end all four, and bring back stalls of up to 100 s. A stall is the lesser harm.

**Not traced.** A third run of `plain-rule-flaps-the-lead.py` also reported 51 torn histograms, and over 700 samples with no stored one within an interval, from about 157 s on.
After a quick restart of the leader, the lead of stamped series passed again and again for 80 s. A soak with kills flagged 44 samples and 102 counts, which may be the restarted servers' stale series.
