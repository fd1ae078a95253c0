# An engine that took over a group guessed what was recorded (11.9, 11.13)

Replaced in 0.5.0 by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the rebuilt ruler.

**How it showed.** A series that ended during a pause of 20 s got no staleness marker, and paged falsely. After a crash,
`topk(1, load)` had two members at one time.

**Cause.** The engine took the last recorded time to be one interval back. It may be earlier, if an evaluation was lost. It may be
the present one, since the engine's file is up to 10 s old, or gone.

**Fix.** At a recording rule's first evaluation, the engine reads the last points of its metric from the store. It ends the series that
the rule gave at those times, and leaves a time alone that has a point of the rule. Saving the file more often would not help an emptied disk.

**Test.** `TestASeriesThatEndsAtALostEvaluationIsEnded` and `TestAnEngineWithNoDiskAddsNothingToARecordedTime`.

**Cost.** One more read for each recording rule at a start or takeover. A time whose result was empty leaves no trace, so a crash can still repeat it.
