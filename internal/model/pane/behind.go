package pane

import (
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Progress says when the series of one source are overdue, unless it sends more.
type Progress struct {
	Source string
	Labels LabelValues
	Lags   []Lag
	// Unconfirmed means that the source has written since its lags were found, and nobody has yet said what that changed.
	Unconfirmed bool `cbor:",omitempty"`
}

// Lag is the times at which some series of each of these metrics is overdue.
type Lag struct {
	Spans   Spans
	Metrics Metrics `cbor:",omitempty"`
	// Backlog marks times at which only the arrival of old samples shows the series to be live.
	Backlog bool `cbor:",omitempty"`
	// Partial marks a backlog of only some of the source's series, so that recent samples of the source do not show its end.
	Partial bool `cbor:",omitempty"`
}

// Through returns the progress of the sources that are behind at some time up to t, less what falls due later.
// Samples that are due after t may still be on their way from a punctual sender.
func Through(all []Progress, t int64) (behind []Progress) {
	for _, p := range all {
		var lags []Lag
		for _, lag := range p.Lags {
			if due := sort.Search(len(lag.Spans), func(i int) bool { return lag.Spans[i].From > t }); due > 0 {
				lag.Spans = lag.Spans[:due]
				lags = append(lags, lag)
			}
		}
		p.Lags = lags
		if len(lags) > 0 {
			behind = append(behind, p)
		}
	}
	return behind
}

// KeepBacklogs returns newer progress, with the older for the sources that have a backlog at t and of which the newer
// shows nothing that recent. Progress that is read from the raw store has no backlogs, since it does not show when samples arrived.
func KeepBacklogs(older, newer []Progress, t int64) []Progress {
	reaches := func(lag Lag) bool { return len(lag.Spans) > 0 && lag.Spans.Hull().To >= t }
	kept := map[string]Progress{}
	for _, p := range older {
		if slices.ContainsFunc(p.Lags, func(lag Lag) bool { return lag.Backlog && reaches(lag) }) {
			p.Lags = slices.Clone(p.Lags)
			kept[p.Source] = p
		}
	}
	if len(kept) == 0 {
		return newer
	}
	var all []Progress
	for _, p := range newer {
		if was, had := kept[p.Source]; !had || slices.ContainsFunc(p.Lags, reaches) {
			if partial := slices.DeleteFunc(was.Lags, func(lag Lag) bool { return !lag.Partial || !reaches(lag) }); len(partial) > 0 {
				p.Lags, p.Labels = slices.Concat(p.Lags, partial), p.Labels.Union(was.Labels)
			}
			all = append(all, p)
			delete(kept, p.Source)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(kept)) {
		all = append(all, kept[source])
	}
	return all
}

// Selector is the matchers of one selector of a query. Without any, it reads every series.
type Selector []*labels.Matcher

// Metrics returns the metrics that s can match.
func (s Selector) Metrics() Metrics {
	for _, m := range s {
		switch {
		case m.Name != model.MetricNameLabel:
		case m.Type == labels.MatchEqual:
			return MetricsOf(m.Value)
		case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			return MetricsOf(m.SetMatches()...)
		}
	}
	return nil
}

// Past these limits a label may have any value. They keep what a source reports each round to about a kilobyte.
const (
	maxLabelNames, maxLabelValues = 48, 8
	longestLabel                  = 128
)

// LabelValues has the values that the labels of some series take, so that a query for one service or region
// need not count the late hosts of the others. The zero value has seen no series.
type LabelValues struct {
	// Values has "" for a label that some series lack, and no values for one that may have any.
	Values map[string][]string `cbor:",omitempty"`
	// Open means that some names were left out of Values. Otherwise no series has a label that is not listed.
	Open bool `cbor:",omitempty"`
}

// Union returns the values of the series of both.
func (v LabelValues) Union(other LabelValues) LabelValues {
	of := func(side LabelValues, name string) []string {
		if values, listed := side.Values[name]; listed || side.Open {
			return values
		}
		return []string{""}
	}
	both := LabelValues{Values: map[string][]string{}, Open: v.Open || other.Open}
	for _, side := range []LabelValues{v, other} {
		for name := range side.Values {
			a, b := of(v, name), of(other, name)
			both.Values[name] = nil
			if len(a) > 0 && len(b) > 0 {
				both.Values[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
			}
		}
	}
	return both
}

// Add takes in the labels of a series. It changes no map or list that an earlier copy of v can see.
func (v *LabelValues) Add(series labels.Labels) {
	first, shared := v.Values == nil, true
	set := func(name string, values []string) {
		if shared {
			own := make(map[string][]string, len(v.Values)+1)
			maps.Copy(own, v.Values)
			v.Values, shared = own, false
		}
		v.Values[name] = values
	}
	series.Range(func(l labels.Label) {
		switch _, known := v.Values[l.Name]; {
		case known || l.Name == model.MetricNameLabel:
		case len(v.Values) == maxLabelNames || len(l.Name) > longestLabel:
			v.Open = true
		case len(l.Value) > longestLabel:
			set(strings.Clone(l.Name), nil)
		case first:
			set(strings.Clone(l.Name), []string{strings.Clone(l.Value)})
		default:
			set(strings.Clone(l.Name), []string{""})
		}
	})
	if v.Values == nil {
		v.Values = map[string][]string{}
	}
	for name, values := range v.Values {
		switch value := series.Get(name); {
		case len(values) == 0 || slices.Contains(values, value):
		case len(values) == maxLabelValues || len(value) > longestLabel:
			set(name, nil)
		default:
			set(name, append(slices.Clip(values), strings.Clone(value)))
		}
	}
}
