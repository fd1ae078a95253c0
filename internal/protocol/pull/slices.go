package pull

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Merging a swath is as much work as evaluating it on all of a region's shards, so every aggregator must take a part.
// Long runs of history are therefore cut into slices of about one size, at fixed times, and each slice goes to a merger by a hash.
// See journal/decisions/every-aggregator-merges-history.md.

const (
	// sliceBytes is about the most of a slice, by the plan's reservations. A merger holds up to ten times that while it adds native histograms.
	sliceBytes = 12 << 20
	// sliceSteps bounds a slice of small panes.
	sliceSteps = 1440
	// longRun is the shortest run of small panes that counts as long. A usual repair is far shorter.
	longRun = 30 * time.Minute
)

// sliceWidths are the lengths that slices can have.
var sliceWidths = [...]time.Duration{
	minSlice * time.Millisecond, 15 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 6 * time.Hour, 24 * time.Hour, 7 * 24 * time.Hour,
}

// HistoryDensity estimates the bytes that a node of some tier sends of a summary, for each millisecond of history.
func HistoryDensity(s *plan.Summary, tier plan.Tier) float64 {
	const valueBytes = 8
	held := s.Reserved[plan.Engine]
	ofGroup := float64(held.Disk) / float64(max(1, s.History)) / float64(max(1, held.Groups))
	if s.Leaders.Only() || held.Disk == 0 { // The disk then says little of all the groups.
		ofGroup = valueBytes / float64(slices.Min(s.Grid))
	}
	return ofGroup * float64(s.Reserved[tier].Groups)
}

// isLong reports whether the wants of a bundle are a long run of panes: in time, or in bytes.
func isLong(p *plan.Plan, bundle []Want) bool {
	var bytes float64
	for _, want := range bundle {
		length := pane.Set(want.Span).Length()
		if length >= longRun.Milliseconds() {
			return true
		}
		bytes += float64(length) * HistoryDensity(p.Summary(want.Key), plan.Engine)
	}
	return bytes >= sliceBytes/2
}

// slicing is how a bundle's long runs are cut. The bundles of one lot have one width, and their slices go to the same mergers.
type slicing struct {
	lot   uint64
	width int64
}

// slicingsOf returns that of each bundle. Like rangesOf, it depends on nothing but the plan.
func slicingsOf(p *plan.Plan) map[Together]slicing {
	var order []Together
	densities, steps := map[Together]float64{}, map[Together]int64{}
	for s := range evaluatedApart(p) {
		bundle := TogetherWith(s)
		if _, known := densities[bundle]; !known {
			order, steps[bundle] = append(order, bundle), slices.Min(s.Grid)
		}
		densities[bundle] += HistoryDensity(s, plan.Engine)
	}
	// Each slice calls every shard, so bundles that would not fill the widest share a lot. open has the last lot of each width.
	type lot struct {
		number uint64
		bytes  float64
	}
	slicings, open := make(map[Together]slicing, len(order)), map[int64]*lot{}
	for n, bundle := range order {
		width := widestSlice(min(sliceBytes/densities[bundle], float64(sliceSteps*steps[bundle])))
		bytes := densities[bundle] * float64(width)
		if open[width] == nil || open[width].bytes+bytes > sliceBytes {
			open[width] = &lot{number: uint64(n)}
		}
		open[width].bytes += bytes
		slicings[bundle] = slicing{open[width].number, width}
	}
	return slicings
}

// SliceEnds returns the times at which long runs of a want's panes are cut into slices.
func (u *Puller) SliceEnds(p *plan.Plan, want Want) pane.Grid {
	width := max(minSlice, u.dealer.layoutOf(p, 1, true).slicings[TogetherWith(p.Summary(want.Key))].width)
	if want.Coarse {
		width *= coarseSteps
	}
	return pane.Grid{width}
}

// widestSlice returns the widest within so many milliseconds, or else the narrowest.
func widestSlice(most float64) int64 {
	widest := sliceWidths[0].Milliseconds()
	for _, width := range sliceWidths {
		if float64(width.Milliseconds()) <= most {
			widest = width.Milliseconds()
		}
	}
	return widest
}

// mergerAt returns which of so many mergers has the slice that ends at a time.
func (s slicing) mergerAt(end int64, mergers int) int {
	return int(xxhash.Sum64(binary.AppendVarint(binary.AppendUvarint(nil, s.lot), end)) % uint64(mergers))
}
