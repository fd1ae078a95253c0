**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# The lead of a pair's rules passed to a replica that knew less

**Found by** the last independent check of HA pairs, at a922847, with real Prometheus servers. All four came with the [gathering of leads](bug-replicas-wait-for-each-other.md) or its mends. Each showed twice.

| Trigger | How it showed | Cause, by reading |
|---|---|---|
| A replica is added within 5 minutes of the leader's restart. | Recorded counters fell: an `increase` of 30,042,871 for 18,667. b7dc982 passes. | `outranks` counts a first start as no break. |
| A rolling restart on empty disks. | The same: 30,443,763 for 20,501. b7dc982 passes. | Both have had a break, so the count of groups picks the one that has just come back. |
| A target has stamped series, and a rule that keeps `instance` and has no colon. No fault. | The lead passed 55 and 68 times on 24 hosts, and about 40 scrapes were stored under an interval apart. d734587 passes. | `hasPlainRules` makes `noteBreak` take uneven stamps for breaks. |
| The leader is paused for 8 s, and the other cannot reach some targets. | A recorded `sum(up)` went between 2 and 3 from then on. d734587 is off only once. | The pause is a break, so the other outranks it. |

**Fix.** The gathering is gone. The lead passes only from a replica that is silent, behind, or has lost a target. The stall has [another cure](bug-replicas-wait-for-each-other.md).

**Tests.** `TestALeaderThatIsThereKeepsTheRules` and `TestAPlainRuleBesideStampsPassesNoLead` in `internal/role/agent/replicas`. Each case fails with the gathering in.
The finder's scripts pass. With the pause, `sum(up)` is 2 only at the evaluation that the leader missed.

**Still open.** The rolling restart passed three times for the fix's author, but failed in the one run of its independent check, on busy cores: 9 resets, about 30 s after the replica was back.
That was not traced. The leader's requests may have been held for the returning replica's slow scrapes, so that it looked silent. `test/known/clients/rolling-restart-resets-counters.py` is its test.

## A run that looked like a loss

One run of the third trigger reported 51 torn histograms, and over 700 samples with no stored one within an interval, from 157 s until its end at 230 s. By all evidence it was a stall, which the script took for a loss.

- The script compared the store with the servers' own data, and not with what had been acknowledged. It measured lateness by one series, which was in the one queue of two that went on. That series lacked nothing, and of three buckets one did.
- The rule made all stamped series of its target pass for a rule's, and those wait 75 s for a twin that may never come. The model with such a rule had stalls of up to 76 s in 15 seeds. Each acknowledged sample had a stored one within an interval, and no scrape stayed torn.
- Seven more real runs of that version stalled for up to 33 s and lacked nothing, so the long stall was not seen again on real servers. That run's data was not kept.

Twins that differ now mark only their own metric as a rule's. The same model then had stalls of up to 6 s.
