package blocks

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// MergeChunkSeries is a storage.VerticalChunkSeriesMergeFunc that keeps samples as Encode does. Prometheus's own
// pads histograms. If two parts have different values at one time, that of the first stays.
func MergeChunkSeries(parts ...storage.ChunkSeries) storage.ChunkSeries {
	if len(parts) == 0 {
		return nil
	}
	iterate := func(chunks.Iterator) chunks.Iterator {
		var all []chunks.Meta
		for _, part := range parts {
			more, err := storage.ExpandChunks(part.Iterator(nil))
			if err != nil {
				return failedChunks{err}
			}
			all = append(all, more...)
		}
		return newChunkIterator(disentangle(all))
	}
	return &storage.ChunkSeriesEntry{Lset: parts[0].Labels(), ChunkIteratorFn: iterate}
}

// disentangle puts the chunks of a series in order of time, and recodes those that overlap.
// Where two have a sample at one time, that of the first in the given order stays.
func disentangle(all []chunks.Meta) ([]chunks.Meta, error) {
	if inOrder(all) {
		return all, nil
	}
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(all[a].MinTime, all[b].MinTime) })

	result := make([]chunks.Meta, 0, len(all))
	for len(order) > 0 {
		count, end := 1, all[order[0]].MaxTime
		for count < len(order) && all[order[count]].MinTime <= end {
			end = max(end, all[order[count]].MaxTime)
			count++
		}
		slices.Sort(order[:count])
		var tangled []chunks.Meta
		for _, i := range order[:count] {
			tangled = append(tangled, all[i])
		}
		recoded, err := recode(tangled, math.MinInt64, math.MaxInt64)
		if err != nil {
			return nil, err
		}
		result = append(result, recoded...)
		order = order[count:]
	}
	return result, nil
}

func inOrder(all []chunks.Meta) bool {
	for i := 1; i < len(all); i++ {
		if all[i].MinTime <= all[i-1].MaxTime {
			return false
		}
	}
	return true
}

// trim leaves only the samples from mint to maxt in chunks that are in order.
func trim(all []chunks.Meta, mint, maxt int64) ([]chunks.Meta, error) {
	if len(all) == 0 || mint <= all[0].MinTime && all[len(all)-1].MaxTime <= maxt {
		return all, nil
	}
	result := make([]chunks.Meta, 0, len(all))
	for i := range all {
		trimmed, err := recode(all[i:i+1], mint, maxt)
		if err != nil {
			return nil, err
		}
		result = append(result, trimmed...)
	}
	return result, nil
}

// joinSmall recodes each run of chunks, which are in order, that together fill no more than half of one.
func joinSmall(all []chunks.Meta) ([]chunks.Meta, error) {
	result := make([]chunks.Meta, 0, len(all))
	for len(all) > 0 {
		run := all[:max(countSmall(all), 1)]
		joined, err := recode(run, math.MinInt64, math.MaxInt64)
		if err != nil {
			return nil, err
		}
		result = append(result, joined...)
		all = all[len(run):]
	}
	return result, nil
}

func countSmall(all []chunks.Meta) int {
	samples, bytes := 0, 0
	for i, chunk := range all {
		samples += chunk.Chunk.NumSamples()
		bytes += len(chunk.Chunk.Bytes())
		if samples > chunkSamples/2 || bytes > histogramChunkBytes/2 {
			return i
		}
	}
	return len(all)
}

// recode returns chunks with the samples that some have from mint to maxt: at each time, the first of them.
func recode(some []chunks.Meta, mint, maxt int64) ([]chunks.Meta, error) {
	if len(some) == 1 && mint <= some[0].MinTime && some[0].MaxTime <= maxt {
		return some, nil
	}
	var samples []series.Sample
	for _, chunk := range some {
		var err error
		samples, err = AppendSamples(slices.Grow(samples, chunk.Chunk.NumSamples()), chunk.Chunk.Iterator(nil))
		if err != nil {
			return nil, err
		}
	}
	samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return s.T < mint || s.T > maxt })
	slices.SortStableFunc(samples, byTime)
	return Encode(slices.CompactFunc(samples, func(a, b series.Sample) bool { return a.T == b.T }))
}
