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
	// SilentAhead is how long before it counts as silent a source is reported so. Raw answers are newer than the last round.
	SilentAhead = minute
	// surelyOverdue is how long after its last sample a report lists a source that sends at least each minute.
	surelyOverdue = 90_000

	minute = int64(time.Minute / time.Millisecond)
)

// Silent counts the sources of one shard that stopped some metrics without ending their series.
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
	// Names are those of the sources in Stops, in the same order. It is empty if there was no room for them.
	Names []string `cbor:",omitempty"`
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
	Live   bool
	Silent Stopped
}

// NewSilent counts the sources of a shard. Overdue are the Sources of its Overdue.
func NewSilent(sources []Source, overdue ...string) (silent Silent) {
	rows := make(map[string]int32, len(overdue))
	for row, name := range overdue {
		rows[name] = int32(row)
	}
	type namedStop struct {
		since int64
		name  string
	}
	groups, stops := map[groupKey]*SilentGroup{}, map[*SilentGroup][]namedStop{}
	for _, source := range sources {
		if source.Live {
			silent.Live++
		}
		for key, since := range source.groups {
			g := groups[key]
			if g == nil {
				g = &SilentGroup{Metrics: metricsIn(key.metrics), Earlier: metricsIn(key.earlier), Kind: key.kind}
				groups[key] = g
			}
			if row, listed := rows[source.Name]; listed {
				g.Listed = append(g.Listed, ListedStop{Since: since, Row: row})
			}
			g.Stops = append(g.Stops, Stop{Since: since, Sources: 1})
			stops[g] = append(stops[g], namedStop{since, source.Name})
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(groups), groupKey.compare) {
		g := groups[key]
		g.Stops = joinStops(1, *g)
		slices.SortFunc(stops[g], func(a, b namedStop) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.name, b.name)) })
		for _, stop := range stops[g] {
			g.Names = append(g.Names, stop.name)
		}
		silent.Groups = append(silent.Groups, *g)
	}
	return silent
}

// groupKey is what the sources of a SilentGroup share.
type groupKey struct {
	kind             StopKind
	metrics, earlier metricSet
}

func (k groupKey) compare(other groupKey) int {
	if k.kind != other.kind {
		return cmp.Compare(fmt.Sprint(k.kind), fmt.Sprint(other.kind))
	}
	return cmp.Or(cmp.Compare(k.metrics.Value(), other.metrics.Value()), cmp.Compare(k.earlier.Value(), other.earlier.Value()))
}

// groups yields one for each time that the source stopped, with that time. Metrics that stopped within a minute, as those of
// several scrapes do, count from the last of them.
func (s Source) groups(yield func(groupKey, int64) bool) {
	stops := s.Silent.stops
	var last int64
	for first := 0; first < len(stops); {
		end := sort.Search(len(stops), func(i int) bool { return stops[i].since > stops[first].since+minute })
		since := stops[end-1].since
		kind := StopKind{Later: last != 0, Soon: since-last <= together, Live: s.Live}
		if !yield(groupKey{kind, joined(stops[first:end]), joined(stops[:first])}, since) {
			return
		}
		first, last = end, since
	}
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

// sources counts each source once.
func (s Silent) sources() (n int) {
	for _, g := range s.Groups {
		for _, stop := range g.Stops {
			if !g.Kind.Later {
				n += stop.Sources
			}
		}
	}
	return n
}

func (s Silent) bytes() (n int64) {
	for _, g := range s.Groups {
		n += int64(groupBytes+indexBytes*(len(g.Metrics)+len(g.Earlier))+16*(len(g.Stops)+len(g.Listed))) + stringsBytes(g.Names)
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

// unnamed returns s without the names of its sources.
func (s Silent) unnamed() Silent {
	s.Groups = slices.Clone(s.Groups)
	for i := range s.Groups {
		s.Groups[i].Names = nil
	}
	return s
}

// within gives up detail until s fits: first its names, and then its rows. After that its sources count for all metrics,
// from the start of the minute in which they fell silent.
func (s Silent) within(bytes int64) Silent {
	if s.bytes() > bytes {
		s = s.unnamed()
	}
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
		if len(g.Names) > 0 && !g.namesAddUp() {
			return errMalformed
		}
	}
	return nil
}

func (g SilentGroup) namesAddUp() bool {
	left := len(g.Names)
	for _, stop := range g.Stops {
		if stop.Sources < 0 || stop.Sources > left {
			return false
		}
		left -= stop.Sources
	}
	return left == 0
}

// named yields each source that the group names, and the time from which it counts as silent.
func (g SilentGroup) named(yield func(name string, since int64) bool) {
	if len(g.Names) == 0 {
		return
	}
	names := g.Names
	for _, stop := range g.Stops {
		for _, name := range names[:stop.Sources] {
			if !yield(name, stop.Since) {
				return
			}
		}
		names = names[stop.Sources:]
	}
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
