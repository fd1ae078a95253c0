package blockimport

import (
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// listingBytes bounds the memory of a listing. Tests lower it.
var listingBytes = 256 << 20

// entry is a series as it will be stored, and where its samples are.
type entry struct {
	labels labels.Labels
	source plan.Source
	log    int
	// invalid says why the series cannot be stored.
	invalid error
	places  []place
}

type place struct {
	input *input
	ref   storage.SeriesRef
}

// placeBytes allows for a slice that doubles.
const placeBytes = 32

func (e *entry) bytes() int {
	return 192 + 2*(int(e.labels.ByteSize())+len(e.source)) + placeBytes*len(e.places)
}

// listing is one page of a day's series. Their keys order them by log, and then by source. Blocks are in another order,
// so each page reads all their indexes, and keeps the lowest keys that fit.
type listing struct {
	// The page has every series whose key is from start, and before end. An empty end stands for none.
	start, end string
	entries    map[string]*entry
	bytes      int
	// dayPlaces counts the places of all the day's series.
	dayPlaces int
	// nextTime is the earliest after the day at which the inputs may have a sample.
	nextTime int64

	key []byte
}

func (r *run) list(ctx context.Context, inputs []*input, day pane.Span, start string) (*listing, error) {
	l := &listing{start: start, entries: map[string]*entry{}, nextTime: math.MaxInt64}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, in := range inputs {
		later, err := in.scan(ctx, day, func(ref storage.SeriesRef, own labels.Labels) {
			if own.Get(model.MetricNameLabel) != markerName {
				l.add(r.entryFor(r.plan.options.Clash.apply(builder, own, in.Labels), in.origin), place{in, ref})
			}
		})
		if err != nil {
			return nil, err
		}
		l.nextTime = min(l.nextTime, later)
	}
	return l, nil
}

func (r *run) entryFor(sent labels.Labels, from origin) entry {
	e := entry{labels: sent, invalid: checkLabels(sent)}
	// Agents have taken the replica labels off what they wrote to an embedded store. Any that remain were shown.
	if e.invalid == nil && !from.embedded && !r.plan.options.AsShown {
		e.labels = r.paired.stored(r.scheme, sent)
	}
	e.source = r.store.SourceLabels.Of(e.labels)
	e.log = series.LogOf(e.source, r.store.Logs)
	return e
}

func (l *listing) add(found entry, at place) {
	l.dayPlaces++
	l.setKey(found)
	if string(l.key) < l.start || l.end != "" && string(l.key) >= l.end {
		return
	}
	e := l.entries[string(l.key)]
	if e == nil {
		e = new(found)
		l.entries[string(l.key)] = e
		l.bytes += e.bytes()
	}
	e.places = append(e.places, at)
	l.bytes += placeBytes
	if l.bytes > listingBytes && len(l.entries) > 1 {
		l.shrink()
	}
}

func (l *listing) setKey(e entry) {
	const separator = 0xff // No UTF-8 has this byte.
	l.key = binary.BigEndian.AppendUint32(l.key[:0], uint32(e.log))
	l.key = append(l.key, e.source...)
	e.labels.Range(func(label labels.Label) {
		l.key = append(append(l.key, separator), label.Name...)
		l.key = append(append(l.key, separator), label.Value...)
	})
	if e.invalid != nil {
		// A series that came with a reserved label must not pass for one that was given it here.
		l.key = append(l.key, separator)
	}
}

// shrink leaves the last quarter of the entries to later pages.
func (l *listing) shrink() {
	keys := slices.Sorted(maps.Keys(l.entries))
	dropped := keys[len(keys)*3/4:]
	l.end = dropped[0]
	for _, key := range dropped {
		l.bytes -= l.entries[key].bytes()
		delete(l.entries, key)
	}
}

// shares splits the entries into about so many runs of a like size. Each lies in one log, and no two have a source in common.
func (l *listing) shares(count int) (shares [][]*entry) {
	size := len(l.entries) / count
	var share []*entry
	for _, key := range slices.Sorted(maps.Keys(l.entries)) {
		e := l.entries[key]
		if len(share) > 0 {
			last := share[len(share)-1]
			if e.log != last.log || e.source != last.source && len(share) >= size {
				shares = append(shares, share)
				share = nil
			}
		}
		share = append(share, e)
	}
	if len(share) > 0 {
		shares = append(shares, share)
	}
	return shares
}
