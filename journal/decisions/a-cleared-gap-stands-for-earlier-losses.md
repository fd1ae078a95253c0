# A cleared gap stands for the losses before it

**Problem.** A gap stood only for the epoch of the record that had been shown. But one return to a snapshot can take several epochs, and an earlier gap too. A gap that one log writes for another's loss stood for no epoch at all.
An aggregator shows its archive's positions only when it loads a shard. So it could open a new gap long after the admin had cleared the last ([31.25](../bugs/store/an-old-position-opens-a-needless-gap.md)).

A gap warns of samples of any age, so it covers every loss before it. The hard part is to know that a record was written before the gap. A wrong yes hides a real loss.

| Option | Why, or why not |
|---|---|
| Compare the record's time with the gap's | A gap that was written by a clock a day ahead would hide a day's later losses. |
| Compare sequence numbers | The lost history is usually the longer one, so its numbers are higher. |
| Stand for the epochs that the manifest lists as ended | It needs no clock, but misses an epoch that was lost whole, which is the usual case. |
| Change the nonce's lineage at a gap, as a restore does | 0.5.0 would carry the old lineage on, and its later records would pass for earlier ones. It would also weaken a restore's gap. |
| Have aggregators drop their archives at a gap | An engine or an agent that was away has the same effect. |
| Name in each epoch's nonce the newest gap before it | Chosen. 0.5.0 draws those bits at random, so its epochs open a gap as they did. |

**The rule.** A lost record opens no gap if all of these hold for some gap.

| Condition | Without it |
|---|---|
| The admin has cleared the gap. | An open gap's roster goes by the time of its own record, and would misjudge an earlier loss. A second open gap adds no warning. |
| The record's epoch began before the gap, by its nonce, and did not write the gap. | A wrong clock hides a later loss. |
| The record is older than the gap. | A bucket that goes back, takes writes, and is then given a later snapshot hides those writes. |
| Every log of samples has had a gap since the record. | The earlier loss may have taken all logs back, and the later only one. A new gap is how the others would hear of it. |
| It is not an agent that shows the record, with its debt. | An agent that the store did not know resends after the clearing, and answers show a part of that with no warning. |
| The gap's `WholeAt` is early enough for the record. | Recorded points from before it would not be made again. |

The fifth was missing at first. The wrong guess was that a gap only warns: it also holds readers back while agents resend.
The fourth was not in the fix that the bug's entry proposed. The owner learns it from the rounds in which logs already share their gaps, so there is no new call.

**Costs.** A nonce has 32 random bits, where it had 48, and digests still tell two histories apart. One epoch of 0.5.0 in 65,536 matches a given era, and its record must still pass the other conditions.
A return to before the gap and then forward again, with a clock that is wrong by more than the time between, can hide a loss. A restore's gap has always had that limit.

**Left.** A needless gap can still open for an epoch that began after a gap which was then lost with it, for an epoch of 0.5.0, and once 0.5.0 has rewritten the manifest. It costs a warning, and no sample.
