package blocks

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// A merge takes at most so many blocks, bytes and bytes of indexes. The last bounds the scratch space that it needs.
	maxMergedBlocks = 32
	maxMergedBytes  = 32 << 30
	maxMergedIndex  = 4 << 30
	// A block of over smallBytes is rewritten only if it grows by 1/growthDivisor or more.
	smallBytes    = 16 << 20
	growthDivisor = 4
	// graceMillis is how long after its end a window is expected to get more samples.
	graceMillis = 15 * 60 * 1000
	// crowd is how many blocks in a window are merged even before that.
	crowd = 24
)

// Plan returns the blocks that should be merged next, in the order given, or nil if none should.
//
// Blocks that lie in one Window are merged once it is over, and then those of one Day. cutUpTo is the time up to which
// samples have been put in blocks. Days are not merged if they are longer than maxSpan, unless that is 0.
// Full blocks are left alone.
// Small blocks of late samples are merged with each other, until it is worth rewriting a large one.
// The blocks have at most maxHeaderBytes together, or churn could make one that no read has the memory for.
func Plan(metas []Meta, cutUpTo, maxSpan, maxHeaderBytes int64) []Meta {
	widths := []int64{Window}
	if maxSpan == 0 || maxSpan >= Day {
		widths = append(widths, Day)
	}
	for _, width := range widths {
		windows := map[int64][]Meta{}
		for _, meta := range metas {
			start := WindowStart(meta.MinTime, width)
			if !meta.Full && start == WindowStart(meta.MaxTime, width) {
				windows[start] = append(windows[start], meta)
			}
		}
		// The newest are read most.
		for _, start := range slices.Backward(slices.Sorted(maps.Keys(windows))) {
			over := start+width+graceMillis <= cutUpTo
			if !over && len(windows[start]) < crowd {
				continue
			}
			if chosen := choose(windows[start], maxHeaderBytes); chosen != nil {
				return chosen
			}
		}
	}
	return nil
}

// choose returns as many of a window's smallest blocks as are worth merging.
func choose(window []Meta, maxHeaderBytes int64) []Meta {
	bySize := slices.Clone(window)
	slices.SortStableFunc(bySize, func(a, b Meta) int { return cmp.Compare(a.Bytes, b.Bytes) })
	var chosen []Meta
	var bytes, indexBytes, headers int64
	for i, largest := range bySize {
		indexBytes += largest.IndexBytes
		headers += largest.HeaderBytes
		if i == maxMergedBlocks || bytes+largest.Bytes > maxMergedBytes || indexBytes > maxMergedIndex || headers > maxHeaderBytes {
			break
		}
		if i > 0 && (largest.Bytes <= smallBytes || bytes >= largest.Bytes/growthDivisor) {
			chosen = bySize[:i+1]
		}
		bytes += largest.Bytes
	}
	if chosen == nil {
		return nil
	}
	return slices.DeleteFunc(window, func(meta Meta) bool { return !slices.Contains(chosen, meta) })
}
