# A review of the guarantees and of their checker

A model reviewing the guarantees read the changes to the manual from 3b452cf to eb7f89a4, and those to the history checker and the soak from d1da45eb.
It wrote none of them. All verdicts are by reading: it ran no fault test.

## The checker and the soak

| Change | Verdict |
|---|---|
| Graphs go on while the store is away | Stricter, and promised. It can fail by a race: a pane that is stale when the store goes cannot be repaired (5.11). |
| A graph whose bound needs raw is excused | Stricter than d1da45eb, which excused all refusals. It is an allowance for an open bug. It does not cover sums that cancel, which also need raw. |
| A reply within 25 s | Stricter, and promised. The engine gives up at 24.5 s, so a busy machine has only half a second to spare. |
| `sources_silent` is not too high | Stricter. For raw answers it depends on a race: their count is the last round's, so a host that has just sent its backlog can still count. |
| No answer from a generation that retired a minute ago | Stricter. The minute is the checker's own reading of "long retired". |
| An engine that reaches the store refuses nothing; a running node replies to a write; a second value is refused at any age | Stricter, and promised |
| Only requests for drawing read an unmended gap; the default `clear-gap` ends it | Stricter, and promised. The command has 5 minutes, since it now waits for agents. |
| A pair shows each scrape once; a move costs a rule one evaluation at most, and its alert goes on | Stricter, and as the manual says |
| Gaps that are left are read for drawing, if an agent was destroyed | Looser, since the old demand is now wrong. That step does not demand the refusal in its place. |
| The soak accepts a second rate for a pair | Looser by one value, and only if the samples show a step of 6 s at the window's start. The value is PromQL's. |
| The soak's raw node has its default memory | It undoes an easing. |

## The promises

| Wording | Verdict |
|---|---|
| Graphs go on "unless their bound misses the target" | Weakened after a test failed. Drawing the other steps was not tried, so it is an open bug. Put back. |
| A lost value keeps its place "while its agent runs" | It covered 2.5. The condition is removed. |
| One wrong clock is outvoted; no answer passes a hole off as whole; `sources_silent` holds whatever restarts | Dropped before 0.4.0, and still missing. Put back. 17.7 breaks the first. |
| A query over an unmended gap is refused | Left. It replaces wrong answers. |
| Rules wait only after an outage of 10 s; slow groups do not wait; a lost region's sums are low; `TerraceRawStoreDown` needs every log to stall | These describe 20.16, 20.18, 4.15, and the rests of 4.9 and 17.4. The descriptions stay, and the page now calls the outcomes bugs. |
| One evaluation may be lost in a move; a rule that is removed while every engine is down is left to expire | Left. 0.4.0 promised no more. |

## The 16 contradictions of 0.4.0's manual

| Number | Subject | Verdict |
|---|---|---|
| 1, 2, 11 | Ceilings, pairs, resent batches | The promises stand, and their breaches are open bugs. |
| 3, 4, 9, 15 | Causes of refusal, takeovers, `history`, refreshes | Resolved, in favour of the page that described the design |
| 7, 8, 10, 13, 14 | No controller, waiting scrapes, agents' disks, clones, the oldest sample | Resolved |
| 5 | Overload | The collapse is fixed, and 5.13 is open. The page now points to the known issues. |
| 6 | A full agent | The guarantees had the exception, and the page on restores lacked it. Mended. |
| 12 | One replica for a target | The page still said both. It now calls a mixed ratio a bug. The product still fills in from another replica at any time. |
| 16 | A raw node's memory | The page gave only the average. It now gives the most too. |
