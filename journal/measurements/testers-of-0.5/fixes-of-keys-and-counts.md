# an earlier tester

Tested b2ee4dff and 9fc58fad. No mend had landed by 12:29, so none was retried. The scripts take `$TERRACE`, and some `$RELEASE6` or `$MINIO`.
The harnesses are copies of those in bugs/0.5. Causes are from reading the code. Every control passed.

| # | Script | Showed | On 0.5.0 |
|---|---|---|---|
| 1 | new-signer-is-unknown-to-other-servers | 2 of 2 | Not by its own manual's steps (the control passes there) |
| 2 | revoked-token-still-narrows-a-host (and `hand`) | 4 of 4 | **No**, in either form |
| 3 | wider-sources-rename-a-scraping-host (and `narrow`) | 4 of 4 | **No** for `narrow`. The other scene cannot be set there (31.2). |
| 4 | roll-keeps-panes-that-count-beats | 3 of 3 | It is 33.1 |
| 5 | hosts-that-stop-unseen-are-not-counted | 5 of 5 | Yes |
| 6 | revoked-key-works-while-an-engine-starts | 2 of 2 | Yes, and for good |
| 7 | token-takes-an-id-after-a-raw-restart | 2 of 4 (a race) | Yes, at any time |
| 8 | computed-offset-counts-no-missing-host | 2 of 2 | Yes |
| 9 | recorded-series-warn-of-the-wrong-regions (and `no-up`) | 2 of 2 | The missing warnings yes. The needless ones **no**. |
| 10 | revocation-stays-missing-after-a-new-authority | 2 of 2 | The status is new |
| 11 | status-misses-a-former-key | 2 of 2 | The status is new |
| 12 | going-back-stops-a-fleets-agent | 2 of 2 | The flag is new |

1. **X13, 36.6.** After `revoke raw:ID signer:agents`, enrol-hosts.md now says to copy one raw node's folder. The revocation spreads, and the new signer (`agents-ca.pem`, `signer.pem`) does not.
   The agent enrols again, and the other raw node answers "tls: unknown certificate authority". Writes got 503 for all 75 s watched. Status blames the agent's certificate. Copying all servers' folders avoids it. secure.md and `terrace revoke`'s message give the same advice.
2. **X11, X13, 36.3.** A grant goes on ending other certificates after its token is revoked, since `UsedGrant` does not name the token. Another machine takes a stopped host's id with a leaked, narrower token, which is then revoked.
   The rightful host enrols again with its own older token, by itself (36.11), and gets only the shared sources. **Its senders get 400 and drop their samples.** Status does name that.
   A hand-made one is shut out, and the documented "give the agent its sources again" prints "Made 0 certificates", since `Issue` keeps an equal scope.
3. **31.2.** `ownName` follows the certificate in a running agent. From `host={machine}` to `any`, or back, the host's name changes with no staleness markers. One target then has two series, and the old name counts as behind.
   By A10 and A20 it would then be silent for a day, and ten such machines would look like a lost region (not run). A wider certificate should not rename a host.
4. **33.1; upgrade.md's "each answer is right or refused".** If an engine restarts before an aggregator, it takes and keeps panes that count beats: 16 for 12 with a bound of 0, after the whole roll.
   The fixer's journal knows this, and the notes have an upgrade step. But upgrade.md lacks the step, and a fleet with both roles on each machine cannot keep that order. Aggregators' replies have no `HidesBeats`.
5. **A10, A20, 30.1.** 320 hosts are behind, their agent and the only aggregator are killed, and the aggregator returns once they are silent. The raw node is 100 ms away (250 ms in one run).
   For up to 6 s, answers say 0 behind and 0 silent, with no warning. With the agent alive it did not show (1 run).
   Likely cause: `CompletedBy` sets `Continued` from any complete last report, however old, and carries over only its silent sources, not its overdue ones.
6. **X12, 36.6.** `Follower.Run` sleeps 1 to 2 s before it first asks, and the node serves meanwhile. A revoked team's install took effect at an engine that had been down for the revocation.
7. **36.5.** A raw node that has just restarted knows of no caller, and enrols the id of a running host that is still backing off. The second agent then wrote its series.
8. **A10, A20, 33.2.** `offset (-15m*2)` counts 0 and names no region, where `offset -30m` does both. `Request.reads` does not resolve computed durations.
9. **A20, 33.15.** No warning for `{team="t"}`, for a chain through `{__name__=~...}`, or for over 32 inputs with no `up`.
   A needless one for `r:host{host="west1"}`, and for over 32 inputs that are all of the sound region.
10. **36.6.** After a move to a new authority, a node that was passed the old list drops it, and the others remember their folder's. Status then says `revocation_missing`, "still accept that key", and its advice changes nothing.
11. **36.3; secure.md.** The rightful agent's calls erase the note of the refused one (`shutOut.forget`). Status named it in 11 of 20 looks.
12. **31.2; the way back.** With 0.5.0's binary installed under a running `terrace start`, an agent that restarts loops on "unknown flag --machine" for as long as that supervisor runs.

## What held

- 33.4: fuzz-repeats.py, 5 seeds of 150 writes with repeats, markers, refused times and large requests, one through an agent of 0.5.0. Summaries equal the store, also after a kill and a rebuild.
- 33.1: a roll with mixed releases, back, and forward again, with the aggregator first.
- 33.2: forms.py, 21 forms x 5 routes x 2 engines, with hosts behind, silent and healthy (5,040 answers). Only find 8 differs, and health never warned.
- 30.1, and 33.3 in part: counts.py, with restarts of aggregator and engine, a wiped aggregator, and a stop of all servers for 2 minutes. I did not pause the store.
- 36.5: a host that is idle for 135 s keeps its id. 33.15: plain names, chains, and an engine with no controller (recorded.py).
- keys-change-under-load (an earlier tester's script and checker) on 9fc58fad: 0 faults in 1,299 samples and 656 answers.

Only read, not run: 31.7, 33.10, 33.11, 33.12, 34.9's memory, 36.4. 36.11 ran only within find 2.

## Changed tests

- **test/faults/trial's judge: less strict than it need be.** The bounds on the counts are unchanged and apply with the warning, so no wrong count newly passes. The warning is now refused outside all faults, as before.
  But it was accepted only under `mayWarn`, and now passes during any excuse, such as one killed agent or controller, which cannot make a count unknown.
  Limit it to `mayWarn` and faults of an aggregator, engine or raw node. judge_test.go has no case for it, either way.
  The judge also still skips the lower bounds for `future(r)`, so it would not catch 33.2 coming back.
- The removed xfail mark is stricter. `tokenToUse(credential, nil)` is the same check. TestRandomFaults's further replica label adds to its workload. The simulated agent's `HidesBeats: true` is sound.
  I did not review the second and third batches' changes to tests.

## Leads

- Grants are not tied to an authority or a signer either, so find 2 should outlast `revoke signer:agents` and a move to a new authority.
- Find 6 should apply to raw nodes too, and to grants on an aggregator or an emptied raw node.
- An enrolled agent gets passed revocations unsigned, in `Renew`, and remembers them past a move.
- The check of gaps shares `Request.reads` with find 8. One try was rightly refused, since an open gap covers all the past. A narrower gap might be missed.
- `/series`, `/labels` and `/label/host/values` from raw say 0 behind and name no lost region.
