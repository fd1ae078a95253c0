package columns

import (
	"encoding/binary"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/summary"
)

const (
	// minByColumn is the number of keys from which a dictionary is filtered by columns.
	minByColumn = 256
	// A label gets a column only if it has at most maxColumnValues, and minKeysPerValue keys share each.
	// Otherwise the column would save little, and building it would take memory that no request is charged for.
	maxColumnValues, minKeysPerValue = 2048, 4
)

// hotKeys is the keySet of a dictionary. Each viewer of a dashboard brings another filter on the same label, so the cache
// keeps that label as a key table does, and a filter need not parse every key.
type hotKeys struct {
	keySlice
	id    keysID
	shelf *shelf
}

func (h hotKeys) matching(matchers []*labels.Matcher, from int) []int32 {
	if from > 0 || h.len() < minByColumn {
		return h.keySlice.matching(matchers, from)
	}
	t := keyTable{keys: h.len()}
	for _, m := range matchers {
		column := h.column(m.Name)
		if column == nil {
			return h.keySlice.matching(matchers, 0)
		}
		t.columns = append(t.columns, *column)
	}
	return t.matching(matchers, 0)
}

// column returns one label of the keys, or nil if it has too many values. It may have later keys of the dictionary too.
func (h hotKeys) column(name string) *labelColumn {
	holds := func(c *labelColumn) bool { return c == nil || len(c.numbers) >= c.width*h.len() }
	column, _ := remember(h.shelf, cacheKey{kind: cachedColumn, keys: h.id, labels: strings.Clone(name)}, holds, func() (*labelColumn, int64, error) {
		c, bytes := columnOf(h.keySlice, name)
		return c, int64(bytes), nil
	})
	return column
}

func columnOf(keys keySlice, name string) (c *labelColumn, bytes int) {
	const width = 4
	c = &labelColumn{name: strings.Clone(name), values: []string{""}, numbers: make([]byte, 0, width*len(keys)), width: width}
	index := map[string]uint32{"": 0}
	for _, key := range keys {
		value := valueOf(key, name)
		n, known := index[value]
		if !known {
			if len(c.values) > min(maxColumnValues, len(keys)/minKeysPerValue) {
				return nil, 0
			}
			n = uint32(len(c.values))
			index[value], c.values = n, append(c.values, strings.Clone(value))
			bytes += 40 + len(value)
		}
		c.numbers = binary.LittleEndian.AppendUint32(c.numbers, n)
	}
	return c, bytes + cap(c.numbers)
}

// valueOf returns the value of a label, or "" if the key lacks it.
func valueOf(key summary.GroupKey, label string) (found string) {
	key.Each(func(name, value string) {
		if name == label {
			found = value
		}
	})
	return found
}
