package rawclient

import (
	"iter"
	"maps"
	"math"
	"slices"
)

// mostWholeBytes is the size up to which one scrape stays in one request. The embedded store takes 32 MiB.
const mostWholeBytes = 24 << 20

// wholePieces is pieces for the embedded store, which shows each request whole or not at all. A large write is cut
// between sources, and a large source between times, so that no read finds some buckets of a scrape without the others.
func wholePieces(series []Series) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		all := portions(series)
		for i, portion := range all {
			for p := range pieces(portion.series, mostWholeBytes) {
				for j, at := range p.origin {
					p.origin[j] = portion.origin[at]
				}
				if p.last = p.last && i == len(all)-1; !yield(p) {
					return
				}
			}
		}
	}
}

// portions returns at least one piece. Series may be repeated in each.
func portions(series []Series) []piece {
	var sources [][]int
	places := map[string]int{}
	for i, s := range series {
		origin := Origin(s.Labels)
		if _, known := places[origin]; !known {
			places[origin], sources = len(sources), append(sources, nil)
		}
		sources[places[origin]] = append(sources[places[origin]], i)
	}
	all, size := []piece{{}}, 0
	for _, source := range sources {
		from := int64(math.MinInt64)
		for through, bytes := range stretches(series, source) {
			if size > 0 && size+bytes > requestBytes {
				all, size = append(all, piece{}), 0
			}
			size += bytes
			p := &all[len(all)-1]
			for _, i := range source {
				s := series[i]
				// A series that only has metadata goes with the last stretch.
				if s.Samples = between(s.Samples, from, through); len(s.Samples) > 0 || len(series[i].Samples) == 0 && through == math.MaxInt64 {
					p.series, p.origin = append(p.series, s), append(p.origin, i)
				}
			}
			from = through + 1
		}
	}
	return all
}

// stretches yields the last time and the size of each stretch of time that one source's series are cut into.
// No two fit in one request.
func stretches(series []Series, source []int) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		labels, atTime := 0, map[int64]int{}
		for _, i := range source {
			labels += overheadOf(series[i]) + len(series[i].Metadata.Help)
			for _, sample := range series[i].Samples {
				atTime[sample.T] += encodedSize(sample)
			}
		}
		// Each stretch repeats the labels, so it has as much of samples even if that makes a request large.
		room, size := max(requestBytes-labels, min(labels, requestBytes)), 0
		for _, t := range slices.Sorted(maps.Keys(atTime)) {
			if size > 0 && size+atTime[t] > room {
				if !yield(t-1, labels+size) {
					return
				}
				size = 0
			}
			size += atTime[t]
		}
		yield(math.MaxInt64, labels+size)
	}
}
