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
}

// Lag is the times at which some series of each of these metrics is overdue.
type Lag struct {
	Spans   Spans
	Metrics Metrics `cbor:",omitempty"`
	// Backlog marks times at which only the arrival of old samples shows the series to be live.
	Backlog bool `cbor:",omitempty"`
	// Partial marks a backlog of only some of the source's series, so that recent samples of the source do not show its end.
	Partial bool `cbor:",omitempty"`
	// Series has the hashes of all of a backlog's series, or of none. They show whether it has gone on through another writer.
	Series []uint64 `cbor:",omitempty"`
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
		if p.Lags = lags; len(lags) > 0 {
			behind = append(behind, p)
		}
	}
	return behind
}

// Shared returns the progress that one of a source's several writers has reported. Another may have its other series, and
// keep those current. Or the sender has turned to that one, and ended the series that would show it. So the backlog is partial only for a minute after its last write.
func (p Progress) Shared() Progress {
	const early = 4 * 60_000 // a backlog lasts for five
	lags := slices.Clone(p.Lags)
	for _, lag := range p.Lags {
		if lag.Backlog && !lag.Partial && len(lag.Spans) > 0 {
			hull := lag.Spans.Hull()
			lag.Spans, lag.Partial = Set(Span{From: hull.From, To: hull.To - early}), true
			lags = append(lags, lag)
		}
	}
	p.Lags = lags
	return p
}

// LessOvertaken returns p without the backlogs whose series have all gone on through another writer, and come near enough to now that the raw
// store speaks for them. seenUntil has, for some series, the last time at which PromQL sees their newest sample in the store.
func (p Progress) LessOvertaken(seenUntil map[uint64]int64, now int64) Progress {
	p.Lags = slices.DeleteFunc(slices.Clone(p.Lags), func(lag Lag) bool {
		// A backlog begins where PromQL stops seeing the reporter's own samples.
		behind := func(series uint64) bool { return seenUntil[series] < max(now, lag.Spans.Hull().From) }
		return len(lag.Series) > 0 && !slices.ContainsFunc(lag.Series, behind)
	})
	return p
}

// WithoutPartial returns progress less its partial backlogs.
func WithoutPartial(all []Progress) []Progress {
	partial := func(lag Lag) bool { return lag.Partial }
	all = slices.Clone(all)
	for i, p := range all {
		if slices.ContainsFunc(p.Lags, partial) {
			all[i].Lags = slices.DeleteFunc(slices.Clone(p.Lags), partial)
		}
	}
	return all
}

// KeepBacklogs returns newer progress, with the older for the sources that have a backlog at t and of which the newer
// shows nothing that recent. Only an agent sees samples arrive, so progress that is read from the raw store has no backlogs.
func KeepBacklogs(older, newer []Progress, t int64) []Progress {
	reaches := func(lag Lag) bool { return len(lag.Spans) > 0 && lag.Spans.Hull().To >= t }
	kept := map[string]Progress{}
	for _, p := range older {
		if slices.ContainsFunc(p.Lags, func(lag Lag) bool { return lag.Backlog && reaches(lag) }) {
			p.Lags = slices.Clone(p.Lags)
			if other, twice := kept[p.Source]; twice { // each of its writers may have reported it
				p.Lags, p.Labels = append(p.Lags, other.Lags...), p.Labels.Union(other.Labels)
			}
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
	mostLabelNames, mostLabelValues = 48, 8
	longestLabel                    = 128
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
			if both.Values[name] = nil; len(a) > 0 && len(b) > 0 {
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
		case len(v.Values) == mostLabelNames || len(l.Name) > longestLabel:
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
		case len(values) == mostLabelValues || len(value) > longestLabel:
			set(name, nil)
		default:
			set(name, append(slices.Clip(values), strings.Clone(value)))
		}
	}
}
