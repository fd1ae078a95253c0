package kernel

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// Layouts remembers the work that kernels do on labels: sorting, grouping and matching. That work depends
// only on a table's Series, which change far less often than its values, so entries are found by the
// identity of that slice. A key keeps the slice alive, and nobody changes one, so a hit is never wrong.
// A layout's own series are the same slice each time, so the next kernel up hits too.
type Layouts struct {
	cache *lru.Cache[layoutKey, *layout]
}

// NewLayouts returns a cache of about so many bytes. It is safe for concurrent use.
func NewLayouts(bytes int) *Layouts { return &Layouts{lru.New[layoutKey, *layout](bytes)} }

// Bytes returns about how much the cache holds.
func (l *Layouts) Bytes() int { return l.cache.Bytes() }

// Clear empties the cache.
func (l *Layouts) Clear() { l.cache.Clear() }

// layout is how a result's series come from its operands'. Each kernel says what the indexes mean.
type layout struct {
	series      []labels.Labels
	left, right []int32
	// groups is the number of groups, for a layout that numbers them.
	groups     int
	histograms []classic
}

type layoutKey struct {
	work        string
	left, right identity
}

type identity struct {
	first *labels.Labels
	count int
}

func identityOf(series []labels.Labels) identity {
	if len(series) == 0 {
		return identity{}
	}
	return identity{&series[0], len(series)}
}

// bytesPerSeries is roughly what an entry holds or keeps alive for each series of its operands.
const bytesPerSeries = 96

// layout returns what build makes of the series. Build returns nil to decline, which is remembered too.
func (r *Run) layout(work string, left, right []labels.Labels, build func() *layout) (*layout, error) {
	key := layoutKey{work, identityOf(left), identityOf(right)}
	l, ok := r.layouts.cache.Get(key)
	if !ok {
		l = build()
		r.layouts.cache.Put(key, l, 512+len(work)+bytesPerSeries*(len(left)+len(right))+l.ownLabelBytes(left))
	}
	if l == nil {
		return nil, ErrDeclined
	}
	return l, nil
}

// ownLabelBytes returns the size of the layout's series, unless they are its operand's.
func (l *layout) ownLabelBytes(operand []labels.Labels) int {
	if l == nil || identityOf(l.series) == identityOf(operand) {
		return 0
	}
	return labelBytes(l.series)
}

func labelBytes(series []labels.Labels) (bytes int) {
	for _, s := range series {
		bytes += int(s.ByteSize())
	}
	return bytes
}

// Intern returns a slice equal to series that layouts may already be known for. A table that came from
// another engine has new Series each time, and comparing them costs a tenth of laying them out.
func (r *Run) Intern(series []labels.Labels) []labels.Labels {
	byIdentity := layoutKey{work: "intern", left: identityOf(series)}
	if _, ok := r.layouts.cache.Get(byIdentity); ok {
		return series
	}
	var hash uint64
	for _, s := range series {
		hash = 31*hash + s.Hash()
	}
	byContent := layoutKey{work: "intern " + strconv.FormatUint(hash, 16)}
	if l, ok := r.layouts.cache.Get(byContent); ok && slices.EqualFunc(l.series, series, labels.Equal) {
		return l.series
	}
	for _, key := range []layoutKey{byIdentity, byContent} {
		r.layouts.cache.Put(key, &layout{series: series}, 512+(bytesPerSeries*len(series)+labelBytes(series))/2)
	}
	return series
}

// describe makes a layout's name from its parameters. Different parameters give different names.
func describe(work string, names []string, flags ...bool) string {
	var b strings.Builder
	b.WriteString(work)
	for _, flag := range flags {
		b.WriteString(strconv.FormatBool(flag))
	}
	for _, name := range names {
		b.WriteString(" " + strconv.Itoa(len(name)) + ":" + name)
	}
	return b.String()
}

func upTo(n int) []int32 {
	rows := make([]int32, n)
	for i := range rows {
		rows[i] = int32(i)
	}
	return rows
}

func sortedRows(series []labels.Labels) []int32 {
	rows := upTo(len(series))
	slices.SortFunc(rows, func(a, b int32) int { return labels.Compare(series[a], series[b]) })
	return rows
}

// Rows returns the series of t that have a point, sorted by their labels or else in t's order.
func (r *Run) Rows(t *table.Table, sorted bool) []int32 {
	var rows []int32
	if sorted && len(t.Series) > 1 {
		l, _ := r.layout("sort", t.Series, nil, func() *layout { return &layout{left: sortedRows(t.Series)} })
		rows = slices.Clone(l.left)
	} else {
		rows = upTo(len(t.Series))
	}
	return slices.DeleteFunc(rows, func(row int32) bool {
		for _, column := range t.Values {
			if !table.IsAbsent(at(column, row)) {
				return false
			}
		}
		for _, column := range t.Histograms {
			if int(row) < len(column) && column[row] != nil {
				return false
			}
		}
		return true
	})
}

// numbering gives each distinct key a number, from 0 up.
type numbering map[string]int32

func (n numbering) of(key []byte) (number int32, fresh bool) {
	number, known := n[string(key)]
	if !known {
		number = int32(len(n))
		n[string(key)] = number
	}
	return number, !known
}

// distinct reports whether no two series are equal. If some are, it depends on when they are present
// whether Prometheus merges them or fails.
func distinct(series []labels.Labels) bool {
	seen, buf := make(numbering, len(series)), []byte(nil)
	for _, s := range series {
		buf = s.Bytes(buf)
		if _, fresh := seen.of(buf); !fresh {
			return false
		}
	}
	return true
}

// unnamed returns series as arithmetic leaves them, without their names.
func (r *Run) unnamed(series []labels.Labels) ([]labels.Labels, error) {
	l, err := r.layout("unname", series, nil, func() *layout {
		if !slices.ContainsFunc(series, func(s labels.Labels) bool { return !labels.Equal(s, unname(s)) }) {
			return &layout{series: series}
		}
		out := make([]labels.Labels, len(series))
		for i, s := range series {
			out[i] = unname(s)
		}
		if !distinct(out) {
			return nil
		}
		return &layout{series: out}
	})
	if err != nil {
		return nil, err
	}
	return l.series, nil
}

func unname(series labels.Labels) labels.Labels { return series.DropReserved(plan.NamesMetric) }

// signatures numbers series by the labels that are kept. Equal numbers match.
func signatures(numbers numbering, series []labels.Labels, keeps func(label string) bool) []int32 {
	out := make([]int32, len(series))
	var names []string
	var buf []byte
	for i, s := range series {
		names = names[:0]
		s.Range(func(l labels.Label) {
			if keeps(l.Name) {
				names = append(names, l.Name)
			}
		})
		buf = s.BytesWithLabels(buf, names...)
		out[i], _ = numbers.of(buf)
	}
	return out
}
