package ruler

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// A rule stores what the next engine must know of it, and its results do not show, as notes. Each is a series of
// noteMetric, whose value is a time in Unix seconds. An evaluation ends the notes that it does not repeat.

const (
	noteMetric, noteLabel = "terrace:rule:note", "terrace_note"

	// doneNote has a time up to which the rule is not to be evaluated.
	doneNote = "done"
	// postponedNote has the first of the times that a rule has yet to record or review.
	postponedNote = "postponed"
	// These have an alert's labels, and the fields of its delay.
	owedNote, heardNote = "owed", "heard"
)

// notes returns those that the rule has after its evaluation for a time.
func (r *rule) notes(at time.Time) (all promql.Vector) {
	add := func(kind string, about labels.Labels, t time.Time) {
		name := labels.NewBuilder(about).Set(model.MetricNameLabel, noteMetric).Set(ruleLabel, r.spec.id).Set(noteLabel, kind).Labels()
		all = append(all, promql.Sample{Metric: name, F: float64(t.UnixMilli()) / 1000})
	}
	if !r.doneUntil.Before(at) {
		add(doneNote, labels.EmptyLabels(), r.doneUntil)
	}
	if len(r.postponed) > 0 {
		add(postponedNote, labels.EmptyLabels(), r.postponed[0])
	}
	if r.alerting == nil {
		return all
	}
	for _, d := range r.alerting.delays {
		if !d.owed.IsZero() {
			add(owedNote, d.alert, d.owed)
			add(heardNote, d.alert, d.heard)
		}
	}
	return all
}

// takeNote takes up the last sample of a note, unless this engine has written the rule's notes since.
func (r *rule) takeNote(s storedState, d *definition) {
	if !s.seen.After(r.notedAt) {
		return
	}
	kind, t := s.series.Get(noteLabel), time.UnixMilli(int64(math.Round(s.value*1000))).UTC()
	if s.ended {
		if kind == postponedNote {
			r.postponed = slices.DeleteFunc(r.postponed, s.seen.After)
		}
		return
	}
	r.noted.add(s.series)
	switch {
	case kind == doneNote:
		r.doneUntil = later(r.doneUntil, t)
	case !s.current:
	case kind == postponedNote && s.seen.Sub(t) <= dialect.Lookback:
		r.postponed = nil
		for ; !t.After(s.seen); t = t.Add(d.interval) {
			r.postponed = append(r.postponed, t)
		}
		if d.paging[r.spec.id] { // The last install may have edited it.
			r.postponed = slices.DeleteFunc(r.postponed, d.since.After)
		}
	case r.alerting != nil:
		r.alerting.takeDelay(kind, s, t)
	}
}

func (a *alerting) takeDelay(kind string, s storedState, t time.Time) {
	about := labels.NewBuilder(s.labels()).Del(noteLabel).Labels()
	d := a.delays[about.Hash()]
	d.alert, d.since = about, s.seen
	if kind == owedNote {
		d.owed = t
	} else {
		d.heard = t
	}
	a.delays[about.Hash()] = d
}
