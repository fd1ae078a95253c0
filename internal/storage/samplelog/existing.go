package samplelog

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// existingSamples is what one write has read from blocks about one source, and what its last transaction wanted besides.
// It is gathered while no lock is held.
type existingSamples struct {
	// blockChanges is that of the source when it was read. What was read before a later change is invalid.
	blockChanges int
	windows      map[metricWindow]*window
	// active has the series that blocks show to be active, once hasActive.
	active    []labels.Labels
	hasActive bool

	wanted      map[metricWindow]map[seriesKey]bool
	wantsActive bool
	// wantedTimes covers every time that any transaction has wanted, unless it is nil.
	wantedTimes *pane.Span
	// swept says that the write has met a limit, and had the inactive series dropped.
	swept bool

	// spans has the times at which the headers say that blocks may have a metric.
	spans map[pane.Metric]pane.Spans
	// covered is the times that any block covers, and written is what the headers say of the samples in blocks.
	written []pane.Change
	covered pane.Spans
	// decoded is the samples of chunk, which was used last.
	chunk   chunkenc.Chunk
	decoded []series.Sample
	charged memory.Charge
}

// metricWindow is one metric in the blocks.Window that starts at a time. A backlog stays in one for many writes.
type metricWindow struct {
	metric string
	start  int64
}

// windowKey names a window in the cache that all logs share.
type windowKey struct {
	log    uint64
	source plan.Source
	// first tells the source from one of the same name that retention has removed.
	first        uint64
	blockChanges int
	metricWindow
}

// window is the chunks that blocks have of one source in a metricWindow. It is immutable.
type window struct {
	series map[seriesKey][]chunks.Meta
	// asked is nil if series is complete. Otherwise it has the only series that were read, and times their only times.
	asked map[seriesKey]bool
	times pane.Span
	bytes int
}

// begin prepares for a transaction.
func (e *existingSamples) begin(v view) {
	if e.blockChanges != v.source.blockChanges {
		e.charged.Release()
		*e = existingSamples{blockChanges: v.source.blockChanges, charged: e.charged}
	}
	e.wanted = nil
	e.wantsActive = false
}

func (e *existingSamples) suffices() bool { return len(e.wanted) == 0 && !e.wantsActive }

// sampleAt returns the sample that blocks have of a series at a time. If that takes a read, it notes so and finds none.
func (e *existingSamples) sampleAt(v view, s *knownSeries, name labels.Labels, at int64) (series.Sample, bool, error) {
	if !e.mayBeInBlocks(v, s.metric).Has(at) {
		return series.Sample{}, false, nil
	}
	where := metricWindow{name.Get(model.MetricNameLabel), blocks.WindowStart(at, blocks.Window)}
	w := e.windows[where]
	if w == nil || w.asked != nil && (!w.asked[s.key] || !w.times.Has(at)) {
		e.want(where, s.key, at)
		return series.Sample{}, false, nil
	}
	stored := w.series[s.key]
	i := sort.Search(len(stored), func(i int) bool { return stored[i].MaxTime >= at })
	if i == len(stored) || stored[i].MinTime > at {
		return series.Sample{}, false, nil
	}
	if e.chunk != stored[i].Chunk {
		decoded, err := blocks.AppendSamples(e.decoded[:0], stored[i].Chunk.Iterator(nil))
		if err != nil {
			return series.Sample{}, false, err
		}
		e.chunk, e.decoded = stored[i].Chunk, decoded
	}
	i, found := series.Find(e.decoded, at)
	if !found {
		return series.Sample{}, false, nil
	}
	return e.decoded[i], true, nil
}

func (e *existingSamples) want(where metricWindow, key seriesKey, at int64) {
	if e.wantedTimes == nil {
		e.wantedTimes = &pane.Span{From: at, To: at}
	}
	*e.wantedTimes = pane.Span{From: min(e.wantedTimes.From, at), To: max(e.wantedTimes.To, at)}
	if e.wanted == nil {
		e.wanted = map[metricWindow]map[seriesKey]bool{}
	}
	keys := e.wanted[where]
	if keys == nil {
		keys = map[seriesKey]bool{}
		if w := e.windows[where]; w != nil {
			maps.Copy(keys, w.asked)
		}
		// The name is the writer's memory, and the cache will outlive the write.
		where.metric = strings.Clone(where.metric)
		e.wanted[where] = keys
	}
	keys[key] = true
}

// mayBeInBlocks returns the times at which both a header and a block may have a metric of the source.
func (e *existingSamples) mayBeInBlocks(v view, metric pane.Metric) pane.Spans {
	spans, found := e.spans[metric]
	if found {
		return spans
	}
	if e.spans == nil {
		e.spans = map[pane.Metric]pane.Spans{}
		e.covered = coveredBy(v.Blocks)
		for i := range v.source.history {
			if h := &v.source.history[i]; h.period <= v.Cut {
				e.written = append(e.written, h.written...)
			}
		}
	}
	var all []pane.Span
	for _, change := range e.written {
		if change.Metrics.Meets(pane.Metrics{metric}) {
			all = append(all, change.Spans...)
		}
	}
	spans = pane.Set(all...).Intersect(e.covered)
	e.spans[metric] = spans
	return spans
}

// readExisting gets what the last transaction wanted, from the cache or from blocks.
func (l *Log) readExisting(ctx context.Context, v view, e *existingSamples, now int64) error {
	if e.windows == nil {
		e.windows = map[metricWindow]*window{}
	}
	key := windowKey{log: l.id, source: v.source.name, first: v.source.first.Seq, blockChanges: v.source.blockChanges}
	missing := map[int64][]string{}
	for where := range e.wanted {
		key.metricWindow = where
		cached, found := l.resources.windows.Get(key)
		if found {
			e.windows[where] = cached
		} else {
			missing[where.start] = append(missing[where.start], where.metric)
		}
	}
	for start, metrics := range missing {
		err := l.readWindows(ctx, v, e, start, metrics)
		if err != nil {
			return err
		}
		for _, metric := range metrics {
			key.metricWindow = metricWindow{metric, start}
			if w := e.windows[key.metricWindow]; w.asked == nil {
				l.resources.windows.Put(key, w, 256+w.bytes)
			}
		}
	}
	if e.wantsActive {
		return l.readActive(ctx, v, e, now)
	}
	return nil
}

// readWindows reads some metrics of a source in one window.
func (l *Log) readWindows(ctx context.Context, v view, e *existingSamples, start int64, metrics []string) error {
	l.blockReads.Add(1)
	for _, metric := range metrics {
		e.windows[metricWindow{metric, start}] = &window{series: map[seriesKey][]chunks.Meta{}}
	}
	ofSource := sourceMatchers(l.sourceLabels, v.source.name)[0]
	room := l.resources.maxWindowBytes
	// A block has its series in order, so each matcher then reads a few adjacent pages, and not a page for each metric.
	slices.Sort(metrics)
	for _, matcher := range anyOf(model.MetricNameLabel, metrics) {
		querier := l.blockStore().ChunkQuerier(v.Blocks, start, start+blocks.Window-1)
		err := e.fillWindows(querier.Select(ctx, false, nil, append(ofSource, matcher)...), start, &room)
		_ = querier.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// fillWindows keeps the series of a set. Once they have used up the room, it keeps only the chunks that are wanted.
func (e *existingSamples) fillWindows(set storage.ChunkSeriesSet, start int64, room *int) error {
	var keys keyer
	for set.Next() {
		where := metricWindow{set.At().Labels().Get(model.MetricNameLabel), start}
		w, key := e.windows[where], keys.of(set.At().Labels())
		times := allTime
		if *room < 0 {
			times = *e.wantedTimes
			w.asked, w.times = e.wanted[where], times
			if !w.asked[key] {
				continue
			}
		}
		stored, size, err := copyChunks(set.At().Iterator(nil), times, &e.charged)
		if err != nil {
			return err
		}
		w.series[key] = stored
		w.bytes += size
		*room -= size
	}
	return set.Err()
}

// copyChunks returns copies of the chunks that overlap a span, and their size. They outlive their querier.
func copyChunks(it chunks.Iterator, span pane.Span, charged *memory.Charge) (copied []chunks.Meta, size int, err error) {
	for it.Next() {
		meta := it.At()
		if meta.MaxTime < span.From || meta.MinTime > span.To {
			continue
		}
		cost := 160 + len(meta.Chunk.Bytes())
		err := charged.Grow(int64(cost))
		if err != nil {
			return nil, 0, err
		}
		meta.Chunk, err = chunkenc.FromData(meta.Chunk.Encoding(), bytes.Clone(meta.Chunk.Bytes()))
		if err != nil {
			return nil, 0, err
		}
		copied = append(copied, meta)
		size += cost
	}
	return copied, size, it.Err()
}

// readActive lists the series of a source that blocks have a recent sample of. No limit may refuse those.
func (l *Log) readActive(ctx context.Context, v view, e *existingSamples, now int64) error {
	l.blockReads.Add(1)
	hints := &storage.SelectHints{Start: now - activeFor.Milliseconds(), End: math.MaxInt64, Func: "series"}
	querier := l.blockStore().Querier(v.Blocks, hints.Start, hints.End)
	defer querier.Close()
	set := querier.Select(ctx, false, hints, sourceMatchers(l.sourceLabels, v.source.name)[0]...)
	for set.Next() {
		name := set.At().Labels()
		err := e.charged.Grow(knownSeriesBytes + int64(name.ByteSize()))
		if err != nil {
			return err
		}
		e.active = append(e.active, name.Copy())
	}
	e.hasActive = true
	return set.Err()
}

// addActiveTo gives an appender the active series, if they have been read.
func (e *existingSamples) addActiveTo(a *appender, v view) {
	if !e.hasActive || a.knowsActive {
		return
	}
	var keys keyer
	for _, name := range e.active {
		key := keys.of(name)
		at, found := a.find(key)
		if !found {
			at = a.add(newKnownSeries(key, name, v.source.latestInBlocks))
		}
		a.activate(at, name)
	}
	a.knowsActive = true
}
