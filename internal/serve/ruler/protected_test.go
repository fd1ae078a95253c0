package ruler

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// requireEach checks that a metric has one point for each 15 s from one time until another, and the value of all.
func (w *world) requireEach(metric string, from, to time.Time, want float64) {
	w.t.Helper()
	require.Equal(w.t, map[float64]int{want: int(to.Sub(from) / scrapeInterval)}, w.recordedIn(metric, from, to), metric)
}

func TestAnInstallEndsNoMendsOfAGroupThatItDoesNotEdit(t *testing.T) {
	t.Parallel()
	base := groupOf("z", `{record: total, expr: "sum(x) or share"}`, `{record: plain, expr: sum(x)}`, `{alert: Busy, expr: other > 5}`)
	for name, added := range map[string]plan.RuleGroup{
		"a cycle of groups": groupOf("a", `{record: other, expr: plain / 1000}`),
		"a cycle of rules":  groupOf("a", `{record: share, expr: total / 1000}`),
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.scrape(1, "x", one)
				time.Sleep(7 * time.Second)
				w.install(5*time.Minute, base)
				from := w.installed.Add(time.Minute)
				w.install(3*time.Minute, added, base)
				w.sendBacklog("late", from, time.Now())
				time.Sleep(3 * mendEvery)
				w.requireEach("total", from, w.installed.Add(-time.Minute), 2)
				w.requireEach("plain", from, w.installed.Add(2*time.Minute), 2)
			})
		})
	}
}

func TestAGapThatIsGivenUpKeepsItsPointsAndGetsThoseThatItLacks(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(2, "x", one)
		time.Sleep(7 * time.Second)
		w.install(30*time.Minute, groupOf("g", sumRule, `{record: few, expr: sum(x) < 2}`))
		backup, resent := w.installed.Add(10*time.Minute), w.installed.Add(20*time.Minute)
		// One host's samples are gone, and so are the recorded points from the backup up to those that an agent has resent.
		w.store.lose(func(_ int64, name labels.Labels, point series.Sample) bool {
			isRecorded := name.Get(model.MetricNameLabel) == "total"
			return name.Get("host") == "0" || isRecorded && point.T > backup.UnixMilli() && point.T < resent.UnixMilli()
		})
		found := time.Now()
		gap := Gap{ID: "g", Span: pane.Span{To: found.Add(10 * time.Minute).UnixMilli()}, Found: found.UnixMilli(), KeptUntil: backup.UnixMilli(), IsGivenUp: true}
		w.store.changeLosses(func(l *Losses) { l.Gaps = []Gap{gap} })
		time.Sleep(3 * mendEvery)
		w.requireEach("total", w.installed, backup, 2)
		w.requireEach("total", backup, resent, 1)
		w.requireEach("total", resent, found.Add(-time.Minute), 2)
		require.Empty(w.t, w.recordedIn("few", w.installed, backup.Add(-time.Minute)))

		w.sendBacklog("late", found, time.Now())
		time.Sleep(2 * mendEvery)
		w.requireEach("total", found.Add(time.Minute), found.Add(2*time.Minute), 3)
	})
}

func TestAWindowThatIsLongerThanTheRetentionIsMendedSinceTheLastDeletion(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("g", `{record: hosts, expr: "count(count_over_time(x[30d]))"}`))
		deleted := time.Now()
		w.store.changeLosses(func(l *Losses) { l.Final = pane.Spans{{To: w.installed.UnixMilli()}} })
		time.Sleep(10 * time.Minute)
		w.sendBacklog("late", w.installed.Add(time.Minute), w.installed.Add(2*time.Minute))
		time.Sleep(2 * mendEvery)
		w.requireEach("hosts", deleted.Add(-5*time.Minute), deleted.Add(-time.Minute), 1)
		w.requireEach("hosts", deleted.Add(2*time.Minute), deleted.Add(9*time.Minute), 2)
	})
}

func TestThePointsThatAnEarlierReleaseHasMendedAreEvaluatedOnceMore(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		time.Sleep(7 * time.Second)
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			request.Query = "sum(x) > 1"
			return w.answer(ctx, request)
		})
		w.install(3*time.Hour, groupOf("g", sumRule, `{alert: Some, expr: sum(x)}`))
		w.stop("0")
		w.store.lose(func(_ int64, name labels.Labels, _ series.Sample) bool { return name.Get(noteLabel) == "reviewed" })
		upgraded := time.Now()
		w.interceptQueries(w.answer)
		w.start("0")
		time.Sleep(2 * mendEvery)
		w.restartAfter("0", time.Second)
		for range 12 {
			time.Sleep(mendEvery)
			require.Less(w.t, time.Since(w.mendedThrough("0")), 2*time.Minute)
		}
		w.requireEach("total", w.installed, upgraded, 1)
		w.requireEach(alertsMetric, w.installed, upgraded, 1)

		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if request.Start < upgraded.UnixMilli() {
				w.t.Error("the next engine has begun the review again")
			}
			return w.answer(ctx, request)
		})
		w.restartAfter("0", time.Second)
		time.Sleep(3 * mendEvery)
	})
}

// mendedThrough returns the time up to which an engine has mended all its recording rules.
func (w *world) mendedThrough(id string) time.Time {
	r, through := w.engines[id].Ruler, int64(math.MaxInt64)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.mends.menders {
		if !m.lineage.Load().ofAlerts {
			through = min(through, m.through.Load())
		}
	}
	return time.UnixMilli(through)
}
