package census

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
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

// Silent counts the sources of one shard that stopped without ending their series. It names none of them.
type Silent struct {
	// Live counts the shard's other sources that have not ended, whether they are punctual or behind.
	Live   int           `cbor:",omitempty"`
	Groups []SilentGroup `cbor:",omitempty"`
}

// SilentGroup is the silent sources that had one set of metrics.
type SilentGroup struct {
	Metrics pane.Metrics `cbor:",omitempty"`
	Stops   []Stop
}

// Stop is some sources that count as silent from one time on.
type Stop struct {
	_       struct{} `cbor:",toarray"`
	Since   int64
	Sources int
}

// Stopped is one source that counts as silent from a time on, and the metrics of the series that it left unended.
type Stopped struct {
	Since   int64
	Metrics pane.Metrics
}

// NewSilent counts the stopped sources of a shard, which has so many live ones besides.
func NewSilent(live int, stopped []Stopped) Silent {
	groups := map[string]SilentGroup{}
	for _, source := range stopped {
		key := keyOf(source.Metrics)
		groups[key] = SilentGroup{source.Metrics, append(groups[key].Stops, Stop{Since: source.Since, Sources: 1})}
	}
	silent := Silent{Live: live}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		silent.Groups = append(silent.Groups, SilentGroup{groups[key].Metrics, joinStops(1, groups[key])})
	}
	return silent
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
		n += int64(groupBytes + indexBytes*len(g.Metrics) + 16*len(g.Stops))
	}
	return n
}

// within returns s if it fits. Otherwise its sources count for all metrics, from the start of the minute in which they fell silent.
func (s Silent) within(bytes int64) Silent {
	if s.bytes() > bytes && len(s.Groups) > 0 {
		s.Groups = []SilentGroup{{Stops: joinStops(minute, s.Groups...)}}
	}
	return s
}

// Outage is many sources of a region that fell silent together, and are still silent.
type Outage struct {
	Region string
	// Sources is how many they are, and Live how many of the region are not silent.
	Sources, Live int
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
		"Restore them, or run `terrace node remove` for agents that are gone for good.", o.Sources, o.Sources+o.Live, where, stopped)
}

// region is the silent sources of one region's shards.
type region struct {
	groups  []SilentGroup
	outages []Outage
}

func regionsOf(shards []Shard) (regions []region) {
	byName := map[string]Silent{}
	for _, shard := range shards {
		sum := byName[shard.Region]
		byName[shard.Region] = Silent{sum.Live + shard.Silent.Live, append(sum.Groups, shard.Silent.Groups...)}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		regions = append(regions, region{byName[name].Groups, findOutages(name, byName[name])})
	}
	return regions
}

// findOutages slides a window over the stops of a region. Windows with too many sources make one outage if they overlap.
func findOutages(name string, s Silent) (outages []Outage) {
	stops := joinStops(1, s.Groups...)
	first, inWindow := 0, 0
	// counted is the first stop that is in no outage yet.
	counted := 0
	for last, stop := range stops {
		inWindow += stop.Sources
		for stop.Since-stops[first].Since > together {
			inWindow -= stops[first].Sources
			first++
		}
		if inWindow < leastOutage || inWindow*outageShare <= s.Live+inWindow {
			continue
		}
		if first >= counted {
			outages = append(outages, Outage{Region: name, Live: s.Live, Since: pane.Span{From: stops[first].Since}})
			counted = first
		}
		outage := &outages[len(outages)-1]
		outage.Since.To = stop.Since
		for ; counted <= last; counted++ {
			outage.Sources += stops[counted].Sources
		}
	}
	return outages
}

// silent counts the sources with one of the metrics that fell silent in a span.
func (r region) silent(metrics pane.Metrics, span pane.Span) (n int) {
	for _, g := range r.groups {
		if !g.Metrics.Meets(metrics) {
			continue
		}
		for _, stop := range g.Stops {
			if has(span, stop.Since) {
				n += stop.Sources
			}
		}
	}
	return n
}

// outagesOf returns the region's largest outage that has taken a source of the metrics by t, if there is one.
func (r region) outagesOf(metrics pane.Metrics, t int64) []Outage {
	shown := slices.DeleteFunc(slices.Clone(r.outages), func(o Outage) bool {
		return r.silent(metrics, o.Since.Intersect(pane.Span{To: t})) == 0
	})
	if len(shown) == 0 {
		return nil
	}
	return []Outage{slices.MaxFunc(shown, func(a, b Outage) int { return cmp.Compare(a.Sources, b.Sources) })}
}
