package cardinality

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/axiomhq/hyperloglog"
)

const (
	// MaxListed bounds each list that a log reports or remembers.
	MaxListed = 10_000
	// maxNameBytes bounds each name in a report.
	maxNameBytes = 512
)

// Report says where the series of one log are, or those of the store.
type Report struct {
	// Series counts the active ones. Metrics, Sources and Teams divide them up.
	Series                  Count
	Metrics, Sources, Teams Counts
	// Labels and Pairs are of the series that are not yet in blocks. A pair is named label=value.
	Labels []Label
	Pairs  Counts
	// Since is the earliest time from which growth is counted, or 0 if no log has been counted before.
	Since int64
}

// Count is how many series or values something has, and how many more that is than before.
type Count struct {
	_      struct{} `cbor:",toarray"`
	Name   string   `json:"name"`
	Value  int64    `json:"value"`
	Growth int64    `json:"growth"`
}

// Counts has each name once.
type Counts []Count

// Order ranks counts, falling.
type Order func(a, b Count) int

// ByValue is an Order.
func ByValue(a, b Count) int {
	if a.Value != b.Value {
		return cmp.Compare(b.Value, a.Value)
	}
	return strings.Compare(a.Name, b.Name)
}

// ByGrowth is an Order.
func ByGrowth(a, b Count) int { return cmp.Or(cmp.Compare(b.Growth, a.Growth), ByValue(a, b)) }

// Top sorts the counts, and returns the first few. It never returns nil.
func (c Counts) Top(limit int, order Order) Counts {
	slices.SortFunc(c, order)
	return append(Counts{}, c[:min(limit, len(c))]...)
}

// notable returns those that are among the first few in either order.
func (c Counts) notable(limit int) Counts {
	if len(c) <= 2*limit {
		return c
	}
	largest := c.Top(limit, ByValue)
	return append(largest, c[limit:].Top(limit, ByGrowth)...)
}

func sumByName(all Counts) (sums Counts) {
	places := map[string]int{}
	for _, c := range all {
		at, found := places[c.Name]
		if !found {
			places[c.Name] = len(sums)
			sums = append(sums, c)
			continue
		}
		sums[at].Value += c.Value
		sums[at].Growth += c.Growth
	}
	return sums
}

// Label describes one label name.
type Label struct {
	Name string
	// Bytes is the size of its name and value, summed over its series.
	Bytes int64
	// Values estimates how many distinct ones it has, and Before how many it had. Logs share values, so counts would not add up.
	Values, Before *hyperloglog.Sketch
}

// newSketch returns one of 4 KiB at most, with a standard error of 1.6%. Its precision is valid.
func newSketch() *hyperloglog.Sketch {
	sketch, _ := hyperloglog.NewSketch(12, true)
	return sketch
}

// Merge adds up the reports of some logs.
func Merge(logs []*Report) (all Report, _ error) {
	labels := map[string]Label{}
	for _, log := range logs {
		all.Series.Value += log.Series.Value
		all.Series.Growth += log.Series.Growth
		all.Metrics = append(all.Metrics, log.Metrics...)
		all.Sources = append(all.Sources, log.Sources...)
		all.Teams = append(all.Teams, log.Teams...)
		all.Pairs = append(all.Pairs, log.Pairs...)
		all.Since = min(cmp.Or(all.Since, log.Since), cmp.Or(log.Since, all.Since))
		for _, l := range log.Labels {
			sum, found := labels[l.Name]
			if !found {
				sum = Label{Name: l.Name, Values: newSketch(), Before: newSketch()}
			}
			sum.Bytes += l.Bytes
			err := cmp.Or(sum.Values.Merge(l.Values), sum.Before.Merge(l.Before))
			if err != nil {
				return Report{}, fmt.Errorf("adding up the values of the label %q: %w", l.Name, err)
			}
			labels[l.Name] = sum
		}
	}
	all.Metrics, all.Teams, all.Pairs = sumByName(all.Metrics), sumByName(all.Teams), sumByName(all.Pairs)
	all.Labels = slices.Collect(maps.Values(labels))
	return all, nil
}

// ByLabel returns the distinct values and the bytes of each label.
func (r Report) ByLabel() (values, bytes Counts) {
	for _, l := range r.Labels {
		now := int64(l.Values.Estimate())
		values = append(values, Count{Name: l.Name, Value: now, Growth: now - int64(l.Before.Estimate())})
		bytes = append(bytes, Count{Name: l.Name, Value: l.Bytes})
	}
	return values, bytes
}

// Shorten cuts a name that is too long to report.
func Shorten(name string) string {
	if len(name) <= maxNameBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxNameBytes], "") + "..."
}

// Largest returns the MaxListed largest of some counts. It may return the map that it was given.
func Largest(counts map[string]int64) map[string]int64 {
	if len(counts) <= MaxListed {
		return counts
	}
	largest := make(map[string]int64, MaxListed)
	for _, c := range countsOf(counts).Top(MaxListed, ByValue) {
		largest[c.Name] = c.Value
	}
	return largest
}

func countsOf(byName map[string]int64) Counts {
	counts := make(Counts, 0, len(byName))
	for name, value := range byName {
		counts = append(counts, Count{Name: name, Value: value})
	}
	return counts
}
