package storeapi

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// A shard may list a hundred thousand pods of a few kinds, each with hundreds of metrics. Were those spelled out in each row,
// the table would be many times the size that its aggregator has stated room for, and no aggregator could read it.

// ShareMetrics moves the metrics of the reply's rows to its MetricSets, which has each set once.
func (r *SourcesReply) ShareMetrics() {
	byHash := map[uint64]int{}
	var encoded []byte
	r.SetOf = make([]int, len(r.Sources))
	for i, row := range r.Sources {
		encoded = encoded[:0]
		for _, metric := range row.Metrics {
			encoded = binary.LittleEndian.AppendUint32(encoded, uint32(metric))
		}
		hash := xxhash.Sum64(encoded)
		set, known := byHash[hash]
		if !known || !slices.Equal(r.MetricSets[set], row.Metrics) {
			set, byHash[hash] = len(r.MetricSets), len(r.MetricSets)
			r.MetricSets = append(r.MetricSets, row.Metrics)
		}
		r.SetOf[i], r.Sources[i].Metrics = set, nil
	}
}

// restoreMetrics undoes ShareMetrics. It leaves alone a reply that has no sets, as from a node of release 0.5.
func (r *SourcesReply) restoreMetrics() error {
	if len(r.MetricSets) == 0 {
		return nil
	}
	isUnknown := func(set int) bool { return set < 0 || set >= len(r.MetricSets) }
	if len(r.SetOf) != len(r.Sources) || slices.ContainsFunc(r.SetOf, isUnknown) {
		return wire.Errorf(wire.Invalid, "a table of sources names sets of metrics that it lacks")
	}
	for i, set := range r.SetOf {
		r.Sources[i].Metrics = r.MetricSets[set]
	}
	r.MetricSets, r.SetOf = nil, nil
	return nil
}
