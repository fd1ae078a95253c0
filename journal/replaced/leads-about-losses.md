**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# Leads about lost writes that were tried

Each was run on the real programs. Those that need hours used a build whose clock can be set.

| Lead | Outcome |
|---|---|
| A write is missing from summaries after the cluster was off for 30 hours. | Not seen. A cluster was stopped once and killed twice just after live, late and shared writes, each time for 30 hours. Summaries equalled raw. |
| A restore seconds after an upgrade counts a host twice. | Not seen, from either release. From the first, raw lacked two hosts for 4 s, which is [mended](bug-catalog-forgot-its-debtors.md). |
| Reads are refused for 60 s after an unwatched start. | Not seen. In 8 starts, in random order, the longest wait was 3 s. |
| A moved agent with an old disk, and `terrace node remove`, end a true warning. | [Mended](bug-moved-agent-left-a-warning.md), from reading. Reads now wait 5 minutes, and the warning stays. |
| Look-ups and Remote Read carry no warning. | Look-ups do. Remote Read is [now refused](bug-readers-that-heard-no-warning.md). |
| A source with two agents stalls if the store restarts with no controller. | It must, and [did not](bug-rival-of-an-early-sample.md). It resumes with the controller. |
| A sample near 50 hours old leaves its agent's disk before a restore. | Seen, and [mended](late-sample-aged-out.md). |
| The first claimant of a loaded source dies before its marker. | Seen on Cortex, and [mended](two-claims-left-history-unmarked.md). |
| A store is replaced by one with fewer rings while a loss is open. | Not seen. Two rings were replaced by one, which got all 120 samples, with no warning. |
| The core's clock was 3 days ahead, and a loss stays unconfirmed. | Not seen: it was confirmed in 8 s. But it was [dated in the future](loss-dated-by-pulses-that-were-ahead.md), which hid a hole. |
| A controller that rejoins sets its disk aside before it has a copy. | Read, and not run. It does so only once a majority without it has committed its replacement, and it keeps the folder as `.replaced`. |
