package columns

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// view is the label work of a read, done once: its series, and how the keys of each of its dictionaries
// map to them. It is immutable, and holds no dictionary, so the cache does not keep old ones alive.
type view struct {
	series   []labels.Labels
	mappings []summary.Mapping
	// bytes is what the view and its builder hold, and seriesBytes the share that a table keeps alive.
	bytes, seriesBytes int64
}

// fresh reports whether v knows every key of the dictionaries.
func (v *view) fresh(dictionaries []*dictionary) bool {
	for i, d := range dictionaries {
		if v.mappings[i].Keys < len(d.published.Load().keys) {
			return false
		}
	}
	return true
}

// growth returns about the most bytes that it takes to make v fresh. v may be nil.
func (v *view) growth(r plan.Read, dictionaries []*dictionary) (bytes int64) {
	for i, d := range dictionaries {
		keys := d.published.Load().keys
		if v != nil {
			keys = keys[v.mappings[i].Keys:]
		}
		if bytes += 64 * int64(len(keys)); len(keys) > 0 && (regroups(r) || len(dictionaries) > 1) {
			bytes += int64(len(keys) * (64 + 2*len(keys[0])))
		}
	}
	return bytes
}

// viewBuilder keeps a view up with its dictionaries as they grow, at the cost of the new keys alone.
type viewBuilder struct {
	current atomic.Pointer[view]

	mu sync.Mutex
	// index finds a series by its key. It is nil if no two keys can meet.
	index      map[summary.GroupKey]int32
	indexBytes int64
}

// regroups reports whether r may put two keys of its summary in one group.
func regroups(r plan.Read) bool {
	s := r.Summary
	return !summary.KeepsSeries(s.Kind) && (r.Without != s.Without || !slices.Equal(r.Labels, s.Labels))
}

func (b *viewBuilder) update(r plan.Read, dictionaries []*dictionary) *view {
	b.mu.Lock()
	defer b.mu.Unlock()
	v := &view{mappings: make([]summary.Mapping, len(dictionaries))}
	if old := b.current.Load(); old == nil {
		if regroups(r) || len(dictionaries) > 1 {
			b.index = map[summary.GroupKey]int32{}
		}
		for i := range v.mappings {
			if v.mappings[i].Identity = true; len(r.Matchers) > 0 {
				v.mappings[i].From = []int32{}
			}
		}
	} else if old.fresh(dictionaries) {
		return old
	} else {
		// Appending leaves alone what the old view's readers can see.
		v.series, v.seriesBytes = old.series, old.seriesBytes
		copy(v.mappings, old.mappings)
	}
	for i, d := range dictionaries {
		b.extend(v, &v.mappings[i], r, d.published.Load())
		v.bytes += 128 + 4*int64(cap(v.mappings[i].From)+cap(v.mappings[i].To))
	}
	v.bytes += b.indexBytes + v.seriesBytes
	b.current.Store(v)
	return v
}

func (b *viewBuilder) extend(v *view, m *summary.Mapping, r plan.Read, e *entries) {
	var (
		scratch labels.ScratchBuilder
		buf     []byte
	)
	regroup := regroups(r)
	for ; m.Keys < len(e.keys); m.Keys++ {
		key, series := e.keys[m.Keys], e.series[m.Keys]
		if slices.ContainsFunc(r.Matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) }) {
			m.Identity = false
			continue
		}
		var (
			group int32
			known bool
		)
		if regroup {
			buf = key.Regroup(buf[:0], r.Grouping)
			if group, known = b.index[summary.GroupKey(buf)]; !known {
				key = summary.GroupKey(buf)
				series = key.Labels(&scratch)
			}
		} else {
			group, known = b.index[key]
		}
		if !known {
			group, v.series = int32(len(v.series)), append(v.series, series)
			// The labels are counted even if a dictionary has them too, since the view may outlive it.
			if v.seriesBytes += 24 + int64(len(key)); b.index != nil {
				b.index[key] = group
				b.indexBytes += 64 + int64(len(key))
			}
		}
		if m.To = append(m.To, group); m.From != nil {
			m.From = append(m.From, int32(m.Keys))
		}
		m.Identity = m.Identity && int(group) == m.Keys
		m.Merges = !m.Identity && (m.Merges || regroup && known)
	}
}

// viewKey encodes all that a view depends on: the filters, the dictionaries and the grouping.
func viewKey(r plan.Read, dictionaries []*dictionary) string {
	b := make([]byte, 0, 256)
	text := func(s string) { b = append(binary.AppendUvarint(b, uint64(len(s))), s...) }
	b = binary.AppendUvarint(b, uint64(len(r.Matchers)))
	for _, m := range r.Matchers {
		b = append(b, byte(m.Type))
		text(m.Name)
		text(m.Value)
	}
	b = binary.AppendUvarint(b, uint64(len(dictionaries)))
	for _, d := range dictionaries {
		// Ids count across the process. At a fixed width they cannot change what the key is charged, or a replay.
		b = binary.LittleEndian.AppendUint64(b, d.id)
	}
	if regroups(r) {
		if b = append(b, 0); r.Without {
			b[len(b)-1] = 1
		}
		for _, name := range r.Labels {
			text(name)
		}
	}
	return string(b)
}
