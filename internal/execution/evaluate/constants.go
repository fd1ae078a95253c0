package evaluate

import "github.com/pellucid-freight/terrace/internal/model/summary"

const (
	// maxConstants bounds the memory of a job's constants.
	maxConstants = 1024
	// constantBytes is a constant, and its place in the index.
	constantBytes = 96
)

// plateau is the indexes, from up to to, of some times at which a series has one value. In a long window that is so for
// most series at most times: from when one has ended until its start nears the window's edge.
type plateau struct{ from, to int }

func (p plateau) empty() bool { return p.from >= p.to }

// constants add up the plateaus of a Sum's series. The series of one target have the same, so each costs one addition,
// and not one for each time.
type constants struct {
	index map[constantKey]int
	// all are in the order of their first terms, which makes the order of a sum's terms repeatable.
	all []constant
}

type constantKey struct {
	ref summary.Ref
	plateau
}

type constant struct {
	constantKey
	sum summary.Constant
}

func (c *constants) bytes() int64 { return constantBytes * int64(cap(c.all)) }

func (c *constants) add(b *summary.Builder, key constantKey, v float64) {
	at, known := c.index[key]
	if !known {
		if len(c.all) == maxConstants {
			c.flush(b)
		}
		if c.index == nil {
			c.index = map[constantKey]int{}
		}
		at, c.all = len(c.all), append(c.all, constant{constantKey: key})
		c.index[key] = at
	}
	c.all[at].sum.Add(v)
}

// flush moves the sums to a builder.
func (c *constants) flush(b *summary.Builder) {
	for _, k := range c.all {
		b.AddConstant(k.ref, k.from, k.to, k.sum)
	}
	clear(c.index)
	c.all = c.all[:0]
}
