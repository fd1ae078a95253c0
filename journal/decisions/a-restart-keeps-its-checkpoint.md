# A restart keeps whatever could be served at the last checkpoint

**Problem.** A generation becomes active on its first pass, and its second takes several times as long. An engine that restarted meanwhile had no day's graph until it had pulled the first again
([30.7](../bugs/plans/a-restart-lost-the-first-pass.md)). The panes were on its disk all along, and nothing said so.

## Coarse spans

The checkpoint gets an optional `Coarse` for each summary. A start keeps each minute whose coarse pane the manifest has. An intersection of the spans would be wrong, since the manifest has only that pane of the minute.
The first round marks the minutes as it marks any others, so late writes need nothing new.

## Blank coarse spans

A young fleet's day is mostly blank, and a blank span has no segment.

| Option | Why, or why not |
|---|---|
| Pull them again | The engine is not ready until the last has come. That was the study's cheaper choice, and it breaks the invariant. |
| List them in the checkpoint, and put them again at a start | The manifest may be newer than the list, and the blank would then cover real panes. |
| Let the manifest's blank spans reach beyond its held ones | Chosen. The store has always meant just that in memory, and dropped it on the way to the disk. |

Neither file gets a new version. 0.5.0 ignores the field, and reads the manifest as we do. A new version would make it drop every pane at a roll back.
Its own next save leaves both out, which costs us the first pass and nothing else.

## Panes that land during a save

A flush writes each summary's panes, and later lists what is saved. A pane that was replaced in between was left off, though the disk had the version that the checkpoint describes.

| Option | Why, or why not |
|---|---|
| Hold puts during a flush | Live panes would wait for the disk. |
| Save the rest again just before the manifest | It narrows the window and does not close it, and holds up every lane that spills. |
| Keep with each pane what it has replaced | Exact, but each pane in memory grows. |
| Remember the listing that the flush wrote, until it ends | Chosen. The manifest takes a replaced pane's entry from that, and drops the roll-ups over it. |

**Left.** A pane is still pulled again if the summary lost a segment during that flush, or if a later save merged its segment with newer panes before the manifest was written.
What has landed since the last checkpoint, up to two minutes of it, is lost at a kill, as before.

## A wrong guess

The first runs on real processes kept only 17 to 19 graphs of 20, which looked like a fourth mistake. The script had installed the plan a second after its writes.
Some graphs were therefore right as of a moment before those writes, and changed as repairs landed. It now waits for a round first.
