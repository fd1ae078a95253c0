package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// episode is one of Prometheus's alerts, from when it became active.
type episode struct {
	labels string
	began  int64
}

// prometheus returns what its groups store, and when each episode fired, or zero.
func (f *fleet) prometheus() (*world, map[episode]time.Time) {
	f.lock.Lock()
	defer f.lock.Unlock()
	theirs, episodes := newWorld(f.t), map[episode]time.Time{}
	_, _ = theirs.store.Write(f.t.Context(), f.final)
	final := &finalAppender{appender: appender{world: theirs}}
	load := func(text string, ask rules.QueryFunc, old *rules.Group) *rules.Group {
		loaded, errs := rules.NewManager(&rules.ManagerOptions{
			QueryFunc: ask, NotifyFunc: func(context.Context, string, ...*rules.Alert) {},
			AppendableV2: final, GroupLoader: textLoader{}, NameValidationScheme: model.UTF8Validation, Logger: discard,
		}).LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, text)
		require.Empty(f.t, errs)
		group := slices.Collect(maps.Values(loaded))[0]
		if old != nil {
			group.CopyState(old)
		}
		return group
	}
	refuse := func(context.Context, string, time.Time) (promql.Vector, error) { return nil, errDown }
	running := map[int]*rules.Group{}
	for _, turn := range f.turns() {
		if old := running[turn.place]; old == nil || old.File() != turn.text {
			// Prometheus ends a removed rule's series after the group's other rules have run. They are to see the final samples,
			// so a group whose rules all fail writes those markers first.
			final.isEarly = true
			load(turn.text, refuse, old).Eval(f.t.Context(), turn.at)
			final.isEarly = false
			running[turn.place] = load(turn.text, rules.EngineQueryFunc(dialect.NewEngine(promql.EngineOpts{}), theirs), old)
		}
		group := running[turn.place]
		for _, r := range group.AlertingRules() {
			r.SetRestored(true)
		}
		group.Eval(f.t.Context(), turn.at)
		for _, r := range group.AlertingRules() {
			for _, a := range r.ActiveAlerts() {
				episodes[episode{a.Labels.String(), a.ActiveAt.UnixMilli()}] = a.FiredAt
			}
		}
	}
	return theirs, episodes
}

// finalAppender lets a value replace a marker that was written early. In Prometheus's own order the value would have been first.
type finalAppender struct {
	appender
	isEarly bool
	early   []string
}

func (a *finalAppender) AppenderV2(context.Context) storage.AppenderV2 { return a }

func (a *finalAppender) Append(ref storage.SeriesRef, set labels.Labels, start, at int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, options storage.AOptions,
) (storage.SeriesRef, error) {
	switch key := fmt.Sprint(set, at); {
	case a.isEarly:
		a.early = append(a.early, key)
	case !value.IsStaleNaN(v) && slices.Contains(a.early, key):
		a.store.lose(func(_ int64, name labels.Labels, point series.Sample) bool {
			return point.T == at && labels.Equal(name, set)
		})
	}
	return a.appender.Append(ref, set, start, at, v, h, fh, options)
}

// oracleTurn is an evaluation of the group that has some place among the files.
type oracleTurn struct {
	at    time.Time
	place int
	text  string
}

// turns returns all so far, in order. Of the ruler they take only the schedule of each group by itself.
// A version has the times up to 3 s before the install that ends it, which is 2 s less the delay of a seal.
// If no other follows it then, a group with no rules ends its series a millisecond later.
func (f *fleet) turns() (turns []oracleTurn) {
	placeOf := func(v plan.RuleVersion) int { return int(v.File[1] - '0') }
	covered := map[int]time.Time{}
	for _, v := range f.groups {
		f.t.Log(v.Since, v.Until, v.Text)
		defined, err := define("default", []plan.RuleVersion{v}, time.Now(), Settings{}, 5*time.Second)
		require.NoError(f.t, err)
		d, place, last := defined[0], placeOf(v), time.Now()
		if v.Until != 0 {
			last = time.UnixMilli(v.Until).Add(-3 * time.Second)
		}
		for at := d.timeUpTo(later(d.due(time.UnixMilli(v.Since)), covered[place])).Add(d.interval); !at.After(last); at = at.Add(d.interval) {
			turns = append(turns, oracleTurn{at, place, v.Text})
		}
		covered[place] = last
		if v.Until != 0 && !slices.ContainsFunc(f.groups, func(next plan.RuleVersion) bool { return next.Since == v.Until && placeOf(next) == place }) {
			turns = append(turns, oracleTurn{last.Add(time.Millisecond), place, groupOf("none").Text})
		}
	}
	slices.SortStableFunc(turns, func(a, b oracleTurn) int { return cmp.Or(a.at.Compare(b.at), a.place-b.place) })
	return turns
}

// pointsBetween has a line for each. Values are cut to 12 digits, for limit D.
func (w *world) pointsBetween(from, end time.Time, wanted func(string) bool) string {
	var lines []string
	w.eachSeries(0, end.UnixMilli(), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, ""), func(s storage.Series) {
		name := labels.NewBuilder(s.Labels()).Del(ruleLabel).Labels().String()
		if wanted(name) {
			err := eachSample(s, pane.Span{From: from.UnixMilli(), To: end.UnixMilli()}, func(point series.Sample) {
				if s.Labels().Get(model.MetricNameLabel) == stateMetric && !point.Stale() { // An alert that was held keeps its earlier start.
					point.F = 1
				}
				lines = append(lines, fmt.Sprintf("%s %d %s\n", name, point.T, describeValue(point)))
			})
			require.NoError(w.t, err)
		}
	})
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func describeValue(point series.Sample) string {
	switch {
	case point.Stale():
		return "stale"
	case point.H == nil:
		return fmt.Sprintf("%.12g", point.F)
	}
	h := point.H.Copy().Compact(0)
	return fmt.Sprintf("{%.12g %.12g %d %v %.12g}", h.Count, h.Sum, h.Schema, h.PositiveSpans, h.PositiveBuckets)
}
