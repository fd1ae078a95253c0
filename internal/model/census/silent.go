package census

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Times are in milliseconds.
const (
	// BehindFor is how long after its last sample a source counts as behind: PromQL's lookback. From then on it is silent.
	BehindFor = 5 * minute
	// SilentFor is how long after its last sample a source is forgotten.
	SilentFor = 24 * 60 * minute

	// An outage is at least leastOutage sources of one region, and more than one in outageShare, that fell silent within together.
	leastOutage, outageShare = 10, 10
	together                 = 5 * minute

	minute = int64(time.Minute / time.Millisecond)
)

// Silent counts the sources of one shard that stopped some metrics without ending their series. It tells apart only those that are overdue too.
type Silent struct {
	// Live counts the shard's sources that still write some metric, whether punctually or behind.
	Live   int           `cbor:",omitempty"`
	Groups []SilentGroup `cbor:",omitempty"`
}

// SilentGroup is the sources that stopped one set of metrics at once. A source that stopped several sets is in a group for each.
type SilentGroup struct {
	Metrics pane.Metrics `cbor:",omitempty"`
	// Earlier are the metrics that they had stopped before, if Kind.Later is set.
	Earlier pane.Metrics `cbor:",omitempty"`
	Kind    StopKind
	Stops   []Stop
	// Listed are those of the sources in Stops that the same report's Overdue lists.
	Listed []ListedStop `cbor:",omitempty"`
}

// ListedStop is a row of Overdue, and the time from which that source counts as silent.
type ListedStop struct {
	_     struct{} `cbor:",toarray"`
	Since int64
	Row   int32
}

// StopKind keeps a source from counting twice.
type StopKind struct {
	// Later is set unless this is the sources' first stop, and Soon if an outage would count both.
	Later, Soon bool `cbor:",omitempty"`
	// Live means that they count in Silent.Live too.
	Live bool `cbor:",omitempty"`
}

// Stop is some sources that count as silent from one time on.
type Stop struct {
	_       struct{} `cbor:",toarray"`
	Since   int64
	Sources int
}

// Source is what a shard knows of one source.
type Source struct {
	Name string
	// Live means that it still writes some metric.
	Live bool
	// Silent has the metrics that it left unended, and from when each counts as silent.
	Silent map[pane.Metric]int64
}

// NewSilent counts the sources of a shard. Overdue are the Sources of its Overdue.
func NewSilent(sources []Source, overdue ...string) (silent Silent) {
	rows := make(map[string]int32, len(overdue))
	for row, name := range overdue {
		rows[name] = int32(row)
	}
	groups := map[string]SilentGroup{}
	for _, source := range sources {
		if source.Live {
			silent.Live++
		}
		for _, g := range source.groups() {
			key := fmt.Sprint(g.Kind, len(g.Metrics)) + " " + keyOf(g.Metrics) + keyOf(g.Earlier)
			g.Listed = groups[key].Listed
			if row, listed := rows[source.Name]; listed {
				g.Listed = append(g.Listed, ListedStop{Since: g.Stops[0].Since, Row: row})
			}
			g.Stops = append(groups[key].Stops, g.Stops...)
			groups[key] = g
		}
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		g := groups[key]
		g.Stops = joinStops(1, g)
		silent.Groups = append(silent.Groups, g)
	}
	return silent
}

// groups returns one for each time that the source stopped. Metrics that stopped within a minute, as those of
// several scrapes do, count from the last of them.
func (s Source) groups() (groups []SilentGroup) {
	left := slices.SortedFunc(maps.Keys(s.Silent), func(a, b pane.Metric) int { return cmp.Compare(s.Silent[a], s.Silent[b]) })
	var earlier pane.Metrics
	var last int64
	for len(left) > 0 {
		n := sort.Search(len(left), func(i int) bool { return s.Silent[left[i]] > s.Silent[left[0]]+minute })
		since := s.Silent[left[n-1]]
		kind := StopKind{Later: last != 0, Soon: since-last <= together, Live: s.Live}
		metrics := slices.Sorted(slices.Values(left[:n]))
		groups = append(groups, SilentGroup{Metrics: metrics, Earlier: earlier, Kind: kind, Stops: []Stop{{Since: since, Sources: 1}}})
		earlier = slices.Sorted(slices.Values(slices.Concat(earlier, metrics)))
		left, last = left[n:], since
	}
	return groups
}

// joinStops returns the stops of some groups in order, with their times rounded down to a step, and one for each time.
func joinStops(step int64, groups ...SilentGroup) (stops []Stop) {
	sources := map[int64]int{}
	for _, g := range groups {
		for _, stop := range g.Stops {
			sources[stop.Since/step*step] += stop.Sources
		}
	}
	for _, since := range slices.Sorted(maps.Keys(sources)) {
		stops = append(stops, Stop{Since: since, Sources: sources[since]})
	}
	return stops
}

func (s Silent) bytes() (n int64) {
	for _, g := range s.Groups {
		n += int64(groupBytes + indexBytes*(len(g.Metrics)+len(g.Earlier)) + 16*(len(g.Stops)+len(g.Listed)))
	}
	return n
}

// unlisted returns s without the rows of Overdue. A source may then count as silent though it is behind.
func (s Silent) unlisted() Silent {
	s.Groups = slices.Clone(s.Groups)
	for i := range s.Groups {
		s.Groups[i].Listed = nil
	}
	return s
}

// within gives up detail until s fits: first its rows. Then its sources count for all metrics, from the start of the minute in which they fell silent.
func (s Silent) within(bytes int64) Silent {
	if s.bytes() > bytes {
		s = s.unlisted()
	}
	if s.bytes() <= bytes {
		return s
	}
	var bare []SilentGroup
	for _, g := range s.Groups {
		i := slices.IndexFunc(bare, func(other SilentGroup) bool { return other.Kind == g.Kind })
		if i < 0 {
			i = len(bare)
			bare = append(bare, SilentGroup{Kind: g.Kind})
		}
		bare[i].Stops = append(bare[i].Stops, g.Stops...)
	}
	for i, g := range bare {
		bare[i].Stops = joinStops(minute, g)
	}
	s.Groups = bare
	return s
}

func (s Silent) check(rows int) error {
	for _, g := range s.Groups {
		if slices.ContainsFunc(g.Listed, func(stop ListedStop) bool { return stop.Row < 0 || int(stop.Row) >= rows }) {
			return errMalformed
		}
	}
	return nil
}

// Outage is many sources of a region that fell silent together, and are still silent.
type Outage struct {
	Region string
	// Sources is how many they are, and Of how many the region has with them.
	Sources, Of int
	// Since has the times from which the first and the last of them count as silent.
	Since pane.Span
}

// String returns the warning for an answer that lacks the sources.
func (o Outage) String() string {
	where := ""
	if o.Region != "" {
		where = fmt.Sprintf(" in region %q", o.Region)
	}
	stopped := time.UnixMilli(o.Since.From - BehindFor).UTC().Format(time.RFC3339)
	return fmt.Sprintf("Terrace: %d of %d sources%s fell silent together at about %s, and this answer has nothing of them since. "+
		"Restore them, or run `terrace node remove` for agents that are gone for good.", o.Sources, o.Of, where, stopped)
}

// region is the silent sources of one region's shards.
type region struct {
	name string
	Silent
}

func regionsOf(shards []Shard) (regions []region) {
	byName := map[string]Silent{}
	for _, shard := range shards {
		sum := byName[shard.Region]
		byName[shard.Region] = Silent{sum.Live + shard.Silent.Live, append(sum.Groups, shard.Silent.Groups...)}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		regions = append(regions, region{name, byName[name]})
	}
	return regions
}

// outages slides a window over the stops of a region. Windows with too many sources make one outage if they overlap.
// A source that still writes takes part only if it has stopped one of the metrics.
func (r region) outages(metrics pane.Metrics) (outages []Outage) {
	groups := slices.DeleteFunc(slices.Clone(r.Groups), func(g SilentGroup) bool {
		if g.Kind.Live {
			return !g.Metrics.Meets(metrics) || g.Kind.Soon && g.Earlier.Meets(metrics)
		}
		return g.Kind.Soon
	})
	stops := joinStops(1, groups...)
	firsts := slices.DeleteFunc(slices.Clone(groups), func(g SilentGroup) bool {
		return g.Kind.Later && (!g.Kind.Live || g.Earlier.Meets(metrics))
	})
	goneAt := map[int64]int{}
	for _, stop := range joinStops(1, slices.DeleteFunc(groups, func(g SilentGroup) bool { return g.Kind.Live })...) {
		goneAt[stop.Since] = stop.Sources
	}
	// These count the sources before each stop, and those of them that write nothing.
	stopped, gone := make([]int, len(stops)+1), make([]int, len(stops)+1)
	for i, stop := range stops {
		stopped[i+1] = stopped[i] + stop.Sources
		gone[i+1] = gone[i] + goneAt[stop.Since]
	}
	between := func(first, last int) Outage {
		since := pane.Span{From: stops[first].Since, To: stops[last].Since}
		return Outage{r.name, stopped[last+1] - stopped[first], r.Live + gone[last+1] - gone[first], since}
	}

	// The last outage has the stops from began to ended.
	first, began, ended := 0, 0, -1
	for last, stop := range stops {
		for stop.Since-stops[first].Since > together {
			first++
		}
		window := between(first, last)
		if window.Sources < leastOutage || window.Sources*outageShare <= window.Of {
			continue
		}
		if first > ended {
			began = first
			outages = append(outages, Outage{})
		}
		ended = last
		o := &outages[len(outages)-1]
		if window.Sources > o.Sources {
			*o = window
		}
		o.Since = pane.Span{From: stops[began].Since, To: stop.Since}
	}
	// A source is in one window once, but may be in several. So an outage counts its largest window, or its first stops if they are more.
	for i, o := range outages {
		whole := r.outageOf(firsts, o.Since)
		if whole.Sources > o.Sources {
			outages[i] = whole
		}
	}
	return outages
}

// outageOf counts the sources of some groups that fell silent in a span.
func (r region) outageOf(groups []SilentGroup, since pane.Span) Outage {
	o := Outage{Region: r.name, Of: r.Live, Since: since}
	for _, g := range groups {
		sources := g.stoppedIn(since)
		o.Sources += sources
		if !g.Kind.Live {
			o.Of += sources
		}
	}
	return o
}

// stoppedIn counts the group's sources that fell silent in a span.
func (g SilentGroup) stoppedIn(span pane.Span) (n int) {
	for _, stop := range g.Stops {
		if has(span, stop.Since) {
			n += stop.Sources
		}
	}
	return n
}

// isFirstOf reports whether this is its sources' first stop of any of the metrics.
func (g SilentGroup) isFirstOf(metrics pane.Metrics) bool {
	counted := g.Kind.Later && g.Earlier.Meets(metrics)
	return !counted && g.Metrics.Meets(metrics)
}

// silent counts the sources that are silent at t for one of the metrics, each at its first such stop.
func (r region) silent(metrics pane.Metrics, t int64) (n int) {
	for _, g := range r.Groups {
		if g.isFirstOf(metrics) {
			n += g.stoppedIn(pane.Span{To: t})
		}
	}
	return n
}

// largest returns the largest of the region's outages that has taken a source of the metrics by t, if there is one.
func (r region) largest(outages []Outage, metrics pane.Metrics, t int64) []Outage {
	shown := slices.DeleteFunc(slices.Clone(outages), func(o Outage) bool {
		return !slices.ContainsFunc(r.Groups, func(g SilentGroup) bool {
			span := o.Since
			if g.Kind.Soon { // The outage has the stop before this one.
				span.To += together
			}
			return g.Metrics.Meets(metrics) && g.stoppedIn(span.Intersect(pane.Span{To: t})) > 0
		})
	})
	if len(shown) == 0 {
		return nil
	}
	return []Outage{slices.MaxFunc(shown, func(a, b Outage) int { return cmp.Compare(a.Sources, b.Sources) })}
}
