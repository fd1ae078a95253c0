package ruler

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// told is what Alertmanager was told, and when.
type told struct {
	notifier.Alert
	at time.Time
}

// truth is what Prometheus's groups make of the final samples.
type truth struct {
	// fired has when each episode did, or zero.
	fired map[episode]time.Time
	// active has, by an alert's labels, the spans from each of its beginnings to just before its end.
	active map[string]pane.Spans
}

func truthOf(theirs *world, episodes map[episode]time.Time) truth {
	t, all := truth{episodes, map[string]pane.Spans{}}, pane.Span{To: time.Now().UnixMilli()}
	theirs.eachSeries(all.From, all.To, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, stateMetric), func(s storage.Series) {
		name := labels.NewBuilder(s.Labels()).Del(model.MetricNameLabel).Labels().String()
		require.NoError(theirs.t, eachSample(s, all, func(point series.Sample) {
			onwards := pane.Spans{{From: point.T, To: all.To}}
			if point.Stale() {
				t.active[name] = t.active[name].Subtract(onwards)
			} else {
				t.active[name] = t.active[name].Union(onwards)
			}
		}))
	})
	return t
}

// isActive reports whether an alert was pending or firing throughout some time.
func (t truth) isActive(name string, from, to time.Time) bool {
	return t.active[name].Covers(pane.Span{From: from.UnixMilli(), To: to.UnixMilli()})
}

// groupOfAlert returns the installed group that has the alerts with a name, or nil.
func (w *world) groupOfAlert(name string) *definition {
	defined := w.engines["0"].definitions()
	i := slices.IndexFunc(defined, func(d *definition) bool { return strings.Contains(d.installed.Text, name) })
	if i < 0 {
		return nil
	}
	return defined[i]
}

// alertNameIn returns the name in an alert's labels or series.
func alertNameIn(text string) string {
	_, rest, _ := strings.Cut(text, `alertname="`)
	name, _, _ := strings.Cut(rest, `"`)
	return name
}

// usersNotices returns those of the installed rules' alerts whose labels pass a test.
func (w *world) usersNotices(isChecked func(string) bool) []told {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.notices), func(n told) bool {
		return strings.HasPrefix(n.Name(), "Terrace") || !isChecked(n.Labels.String())
	})
}

// requireEveryPage checks that each of Prometheus's pages up to some time came within 150 s and an interval of its time,
// or of the calm after its fault. A minute later, a notice with its own start must have come.
func (w *world) requireEveryPage(t truth, disturbed, calm []time.Time, end time.Time, isChecked func(string) bool) (pages int) {
	notices := w.usersNotices(isChecked)
	for e, fired := range t.fired {
		if fired.IsZero() || fired.After(end) || !isChecked(e.labels) {
			continue
		}
		pages++
		deadline, bound := fired, patience+resendEvery+w.groupOfAlert(alertNameIn(e.labels)).interval
		if i := slices.IndexFunc(calm, fired.Before); i >= 0 {
			deadline = calm[i]
		}
		require.True(w.t, slices.ContainsFunc(notices, func(n told) bool {
			return !n.ResolvedAt(n.at) && n.Labels.String() == e.labels && n.at.After(fired) && n.at.Sub(deadline) < bound
		}), "no page for %v, which fired at %d", e, fired.UnixMilli())
		if i := slices.IndexFunc(disturbed, deadline.Before); i >= 0 && disturbed[i].Sub(deadline) < bound+replayWithin { // The next fault may cut a replay short.
			deadline = calm[i]
		}
		// A takeover starts `keep_firing_for` again, which can join two incidents.
		require.True(w.t, strings.Contains(e.labels, "Kept") || slices.ContainsFunc(notices, func(n told) bool {
			if n.ResolvedAt(n.at) || n.Labels.String() != e.labels {
				return false
			}
			began, _ := w.beginningOf(n, t)
			return began.UnixMilli() == e.began && n.at.Sub(deadline) < bound+replayWithin
		}), "no page of its own for %v, which fired at %d", e, fired.UnixMilli())
	}
	return pages
}

// requireNoFalsePage checks that each page which starts by some time is of an alert that began just so in Prometheus, and fired there,
// and was not resolved before that one ended.
func (w *world) requireNoFalsePage(t truth, end time.Time, isChecked func(string) bool) {
	for _, n := range w.usersNotices(isChecked) {
		if n.StartsAt.After(end) {
			continue
		}
		began, hasBegun := w.beginningOf(n, t)
		require.True(w.t, hasBegun, "a false page for %v at %d, sent at %d", n.Labels, n.StartsAt.UnixMilli(), n.at.UnixMilli())
		isEarly := n.ResolvedAt(n.at) && t.isActive(n.Labels.String(), began, n.at)
		require.False(w.t, isEarly, "a false resolve for %v of %d, sent at %d", n.Labels, n.StartsAt.UnixMilli(), n.at.UnixMilli())
	}
}

// beginningOf returns when Prometheus began the alert of a notice. An alert fires at the first evaluation after its
// `for`, but an engine that has read it from the store dates that at the end of the `for`.
func (w *world) beginningOf(n told, t truth) (time.Time, bool) {
	for e, fired := range t.fired { // If some times fail, it may fire long after its `for`.
		if fired.Equal(n.StartsAt) && e.labels == n.Labels.String() {
			return time.UnixMilli(e.began), true
		}
	}
	waits := []time.Duration{0}
	if strings.HasPrefix(n.Name(), "Patient") {
		waits = []time.Duration{max(time.Minute, w.groupOfAlert(n.Name()).interval), time.Minute}
	}
	for _, wait := range waits {
		if !t.fired[episode{n.Labels.String(), n.StartsAt.Add(-wait).UnixMilli()}].IsZero() {
			return n.StartsAt.Add(-wait), true
		}
	}
	return time.Time{}, false
}
