package census

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Overdue lists the sources of one shard that are behind at some time. When a fleet stops writing that is all of them,
// so they are kept as a store keeps series: by metric and by label, with each name, value and set of metrics once.
// A row is an index of Sources.
type Overdue struct {
	Sources []string `cbor:",omitempty"`
	Lags    []Lags   `cbor:",omitempty"`
	// Labels are sorted by name.
	Labels []Label `cbor:",omitempty"`
	// Open has the rows that may have any value of a label which does not list them. Other rows lack such a label.
	Open []int32 `cbor:",omitempty"`
	// Unconfirmed has the rows whose progress is unconfirmed, in order.
	Unconfirmed []int32 `cbor:",omitempty"`
	// Unlisted stands for sources that there was no room to list.
	Unlisted Unlisted
}

// Lags is when some sources are overdue on one set of metrics.
type Lags struct {
	Metrics pane.Metrics `cbor:",omitempty"`
	// Backlog and Partial are those of pane.Lag.
	Backlog, Partial bool `cbor:",omitempty"`
	// Rows[i] is overdue from From[i] to To[i].
	Rows     []int32
	From, To []int64
}

// Label is the values that one label has on some sources.
type Label struct {
	Name string
	// Unknown means that there was no room for the values, so every source may have any.
	Unknown bool `cbor:",omitempty"`
	// Values are sorted. The rows with Values[i] are Rows[Starts[i]:Starts[i+1]].
	Values []string `cbor:",omitempty"`
	Starts []int32  `cbor:",omitempty"`
	Rows   []int32  `cbor:",omitempty"`
	// Any has the rows on which the label may have any value.
	Any []int32 `cbor:",omitempty"`
}

// Unlisted is a number of sources that count as behind for every query, at any time in a span.
type Unlisted struct {
	Sources int
	Span    pane.Span
}

// at counts those that are behind at t.
func (u Unlisted) at(t int64) int {
	if has(u.Span, t) {
		return u.Sources
	}
	return 0
}

// NewOverdue lists the given progress.
func NewOverdue(all []pane.Progress) Overdue {
	list := Overdue{Lags: lagsOf(all), Labels: labelsOf(all)}
	for row, p := range all {
		list.Sources = append(list.Sources, p.Source)
		if p.Labels.Open {
			list.Open = append(list.Open, int32(row))
		}
		if p.Unconfirmed {
			list.Unconfirmed = append(list.Unconfirmed, int32(row))
		}
	}
	return list
}

func lagsOf(all []pane.Progress) (groups []Lags) {
	type kind struct {
		metrics          string
		backlog, partial bool
	}
	index := map[kind]int{}
	for row, p := range all {
		for _, lag := range p.Lags {
			k := kind{keyOf(lag.Metrics), lag.Backlog, lag.Partial}
			if _, known := index[k]; !known {
				index[k] = len(groups)
				groups = append(groups, Lags{Metrics: lag.Metrics, Backlog: lag.Backlog, Partial: lag.Partial})
			}
			g := &groups[index[k]]
			for _, span := range lag.Spans {
				g.Rows = append(g.Rows, int32(row))
				g.From = append(g.From, span.From)
				g.To = append(g.To, span.To)
			}
		}
	}
	return groups
}

func labelsOf(all []pane.Progress) (list []Label) {
	rows := map[string]map[string][]int32{}
	anyValue := map[string][]int32{}
	for row, p := range all {
		for name, values := range p.Labels.Values {
			if rows[name] == nil {
				rows[name] = map[string][]int32{}
			}
			if len(values) == 0 {
				anyValue[name] = append(anyValue[name], int32(row))
			}
			for _, value := range values {
				rows[name][value] = append(rows[name][value], int32(row))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		label := Label{Name: name, Values: slices.Sorted(maps.Keys(rows[name])), Starts: []int32{0}, Any: anyValue[name]}
		for _, value := range label.Values {
			label.Rows = append(label.Rows, rows[name][value]...)
			label.Starts = append(label.Starts, int32(len(label.Rows)))
		}
		list = append(list, label)
	}
	return list
}

// at adds the rows that are overdue at t on one of the metrics.
func (o Overdue) at(metrics pane.Metrics, t int64, add func(row int32)) {
	for _, g := range o.Lags {
		if !g.Metrics.Meets(metrics) {
			continue
		}
		for i, row := range g.Rows {
			if g.From[i] <= t && t <= g.To[i] {
				add(row)
			}
		}
	}
}

// matching adds the rows on which some series may satisfy m.
func (o Overdue) matching(m *labels.Matcher, add func(row int32)) {
	label := o.label(m.Name)
	for i, value := range label.Values {
		if m.Matches(value) {
			addEach(label.Rows[label.Starts[i]:label.Starts[i+1]], add)
		}
	}
	o.withUnknownValues(m.Name, add)
	if m.Matches("") {
		o.notListedBy(label, o.allRows(), add)
	}
}

// withUnknownValues adds the rows on which the list does not know which values a label has.
func (o Overdue) withUnknownValues(name string, add func(row int32)) {
	label := o.label(name)
	if label.Unknown {
		addEach(o.allRows(), add)
		return
	}
	addEach(label.Any, add)
	o.notListedBy(label, o.Open, add)
}

// notListedBy adds those of some rows of which a label says nothing.
func (o Overdue) notListedBy(label Label, rows []int32, add func(row int32)) {
	if len(rows) == 0 {
		return
	}
	listed := make([]bool, len(o.Sources))
	for _, row := range slices.Concat(label.Rows, label.Any) {
		listed[row] = true
	}
	for _, row := range rows {
		if !listed[row] {
			add(row)
		}
	}
}

// label returns the label with a name, or an empty one.
func (o Overdue) label(name string) Label {
	at, found := slices.BinarySearchFunc(o.Labels, name, func(l Label, name string) int { return cmp.Compare(l.Name, name) })
	if !found {
		return Label{}
	}
	return o.Labels[at]
}

func addEach(rows []int32, add func(row int32)) {
	for _, row := range rows {
		add(row)
	}
}

func (o Overdue) allRows() []int32 {
	rows := make([]int32, len(o.Sources))
	for i := range rows {
		rows[i] = int32(i)
	}
	return rows
}

// progress returns that of the wanted rows, in order, with their labels left open.
func (o Overdue) progress(wanted func(row int32) bool) (all []pane.Progress) {
	lags := map[int32][]pane.Lag{}
	for _, g := range o.Lags {
		for i, row := range g.Rows {
			if wanted(row) {
				lag := pane.Lag{Spans: pane.Spans{{From: g.From[i], To: g.To[i]}}, Metrics: g.Metrics, Backlog: g.Backlog, Partial: g.Partial}
				lags[row] = append(lags[row], lag)
			}
		}
	}
	for _, row := range slices.Sorted(maps.Keys(lags)) {
		_, unconfirmed := slices.BinarySearch(o.Unconfirmed, row)
		all = append(all, pane.Progress{Source: o.Sources[row], Labels: pane.LabelValues{Open: true}, Lags: lags[row], Unconfirmed: unconfirmed})
	}
	return all
}

// The sizes of a string's header with its rounding, of a Lags or Label, and of a row or a metric.
const stringBytes, groupBytes, indexBytes = 24, 128, 4

func (o Overdue) bytes() int64 {
	n := int64(indexBytes*(len(o.Open)+len(o.Unconfirmed))) + stringsBytes(o.Sources)
	for _, g := range o.Lags {
		n += int64(groupBytes + indexBytes*len(g.Metrics) + (indexBytes+16)*len(g.Rows))
	}
	for _, label := range o.Labels {
		n += label.bytes()
	}
	return n
}

func (l Label) bytes() int64 {
	return int64(groupBytes+len(l.Name)+indexBytes*(len(l.Starts)+len(l.Rows)+len(l.Any))) + stringsBytes(l.Values)
}

func stringsBytes(all []string) (n int64) {
	for _, s := range all {
		n += int64(stringBytes + len(s))
	}
	return n
}

// within gives up detail until the list fits: first the values of the largest labels, then all labels, and then the sources' names and metrics.
func (o Overdue) within(bytes int64) Overdue {
	excess := o.bytes() - bytes
	if excess <= 0 || len(o.Sources) == 0 {
		return o
	}
	o.Labels = slices.Clone(o.Labels)
	slices.SortStableFunc(o.Labels, func(a, b Label) int { return cmp.Compare(b.bytes(), a.bytes()) })
	for i := 0; i < len(o.Labels) && excess > 0; i++ {
		unknown := Label{Name: o.Labels[i].Name, Unknown: true}
		excess -= o.Labels[i].bytes() - unknown.bytes()
		o.Labels[i] = unknown
	}
	if excess <= 0 {
		slices.SortFunc(o.Labels, func(a, b Label) int { return cmp.Compare(a.Name, b.Name) })
		return o
	}

	o.Labels, o.Open = nil, o.allRows()
	if o.bytes() <= bytes {
		return o
	}

	span := pane.Span{From: math.MaxInt64}
	for _, g := range o.Lags {
		for i := range g.Rows {
			span = pane.Span{From: min(span.From, g.From[i]), To: max(span.To, g.To[i])}
		}
	}
	return Overdue{Unlisted: Unlisted{len(o.Sources), span}}
}

var errMalformed = errors.New("the list of overdue sources is malformed")

func (o Overdue) check() error {
	inRange := func(rows []int32) bool {
		return !slices.ContainsFunc(rows, func(row int32) bool { return row < 0 || int(row) >= len(o.Sources) })
	}
	if !inRange(o.Open) {
		return errMalformed
	}
	for _, g := range o.Lags {
		if !inRange(g.Rows) || len(g.From) != len(g.Rows) || len(g.To) != len(g.Rows) {
			return errMalformed
		}
	}
	for _, l := range o.Labels {
		if !inRange(l.Rows) || !inRange(l.Any) {
			return errMalformed
		}
		if len(l.Values) == 0 {
			continue
		}
		if len(l.Starts) != len(l.Values)+1 || !slices.IsSorted(l.Starts) || l.Starts[0] != 0 || int(l.Starts[len(l.Values)]) != len(l.Rows) {
			return errMalformed
		}
	}
	return nil
}
