# Rules acted on the hole that a restore left (2.2, 2.10)

**Found by** a model testing rules.

**How it showed.** With one agent down after a restore, a real alert was resolved and zeros were recorded. An alert that had ended since the backup paged again. Nothing said that rules had stopped.

**Cause.** Engines refused queries over a gap for two minutes only. The ruler knew nothing of gaps, and sent what it restored before any evaluation had confirmed it.

**Fix, the ruler's half.** `TerraceRawStoreUnmended` fires at once. A rule that is refused records nothing and keeps its alerts. Its readers would see its series end after
5 minutes, though they read no gap themselves, so they wait too. An alert that is restored during a gap, or from a state that Alertmanager has forgotten, is sent only once an evaluation finds it.

Readers wait only for a gap. For any other failure they go on as in Prometheus, since an `absent` on a recorded metric is how people watch their rules.

**Test.** `TestNothingLastingComesFromAGap`, `TestAnAlertThatOnlyARestoredStoreHasDoesNotPage`. In `no-page-and-no-warning-after-a-restore.py` the page took 5 s.

**Left.** 2.2 is still open. The store does not say when a gap is mended, so the refusal and the alert both end two minutes after the gap is written.
`rulerStore.Check`, in `role/engine/rules.go`, is where the ruler learns of it.
