package evaluate

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// constants add up, group by group, the series of a Sum that have one value at all times. Most of the series in a long
// window ended inside it and are such, so each costs one addition, and not one for each time. The index is a summary.Ref.
type constants []constant

type constant struct {
	compensated
	present bool
}

func (c constants) bytes() int64 { return 24 * int64(cap(c)) }

func (c *constants) add(ref summary.Ref, v float64) {
	if more := int(ref) + 1 - len(*c); more > 0 {
		*c = append(*c, make(constants, more)...)
	}
	(*c)[ref] = constant{adding{}.join((*c)[ref].compensated, compensated{sum: v}), true}
}

// flush adds the sums to a builder of n times.
func (c constants) flush(b *summary.Builder, n int) {
	var values []float64
	for ref, k := range c {
		if k.present {
			values = slices.Grow(values[:0], n)
			for range n {
				values = append(values, k.sum+k.carry)
			}
			b.AddRun(summary.Ref(ref), 0, values)
		}
	}
}
