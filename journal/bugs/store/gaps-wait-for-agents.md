# Timers stood in for the agents' word (bugs 2.1, 2.2 and 9.1)

Models testing the operator's tools and the rules found these.

- **2.1.** `clear-gap` ended the warning while an agent was down. An answer had 280 of 400 samples.
- **2.2.** Two minutes after a restore, rules resolved a real alert and recorded a low sum. If the store started late, nothing was refused at all.
- **9.1.** An agent that restarted during its resend began with repeats, and `clear-gap` took those for quiet.

**Cause.** Engines refused for 2 minutes after the gap was written, and `clear-gap` waited for 2 minutes without a new sample. Each agent knew whether it owed samples, and never said so.

**Fix.** A log's owner keeps a roster for each open gap: the agents that wrote in the 50 hours before the loss, and any that say that they owe. An agent states its debt in the call that it makes each minute anyway. It settles a gap only after a reply has named that gap, and it has then found nothing to resend. The gap is mended once the roster is empty, and the owner has served the gap for 2 minutes. Engines, rules, status and `clear-gap` all go by that. Both timers are deleted.

An engine's panes lag behind the store. So for summaries a gap stays unmended until a complete round has seen it mended, and for any pane from before that round.

**Options.**

| Option | Verdict |
|---|---|
| Store the roster in the log | It needs a new kind of record, and a write for each agent. Only the outcome is stored, as an optional key of the manifest. |
| A call that gives an agent up | Not needed. `clear-gap --give-up` waits for all but the named agents, and clearing ends the refusal. |
| Remove `--no-wait` | The released manual has it, and a drill has no agents. It stays, and lists the agents that it leaves behind. |

**Tests.** `TestAGapIsUnmendedWhileAKnownAgentIsDown`, `TestTheWaitForUnknownAgentsBeginsWhenTheGapIsServed`, `TestAnUnknownAgentThatOwesMakesAGapUnmendedAgain`, `TestClearingAGapWaitsForAnIdleAgent` and `TestAnUnmendedGapRefusesAllButDrawing`.
The script of 2.1 waited for an answer that is now refused. A copy that asks for drawing, and also requires that refusal, passes.

**Cost.** One dead agent keeps its logs' gaps unmended until an admin gives it up. A gap ends 10 minutes after the restore, so without an admin a rule with a window of 5 minutes waits for 15. That is computed, not measured. An agent that runs, but no longer holds any source of a log, does not call that log, and must be given up too: [that was a bug](running-agent-never-settled.md). A takeover before the gap is mended starts the 2 minutes again.

**What is left.** The store cannot wait for an agent that first wrote after the backup and is down. Answers then only warn.

Later, [the roster was stored](restart-forgot-an-owing-agent.md) after all, and [logs came to wait for each other's agents](one-log-mended-without-a-known-agent.md).
