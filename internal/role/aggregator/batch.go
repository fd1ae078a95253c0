package aggregator

import (
	"iter"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// One call names at most so many sources, whose names take about so many bytes. That keeps it within the store's limits.
const (
	batchSources   = 4096
	batchNameBytes = 2 << 20
)

// batchSize counts the sources of one call, and the bytes of their names.
type batchSize struct{ sources, bytes int }

func (b batchSize) full() bool { return b.sources >= batchSources || b.bytes >= batchNameBytes }

func (b *batchSize) add(name plan.Source) {
	b.sources++
	b.bytes += len(name)
}

// batches cuts a list, in order, into parts that each fit in one call.
func batches[T any](all []T, nameOf func(T) plan.Source) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for rest := all; len(rest) > 0; {
			var size batchSize
			for size.sources < len(rest) && !size.full() {
				size.add(nameOf(rest[size.sources]))
			}
			if !yield(rest[:size.sources:size.sources]) {
				return
			}
			rest = rest[size.sources:]
		}
	}
}
