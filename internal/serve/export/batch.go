package export

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// A batch is full at so many samples, or bytes before compression. Proxies often take at most 1 MiB.
const (
	batchSamples = 2000
	batchBytes   = 768 << 10
)

// batch is the samples of one request.
type batch struct {
	series         []series.Series
	samples, bytes int
}

func (b *batch) add(name labels.Labels, sample series.Sample) {
	last := len(b.series) - 1
	continues := last >= 0 && labels.Equal(b.series[last].Labels, name)
	if !continues {
		b.series = append(b.series, series.Series{Labels: name})
		b.bytes += int(name.ByteSize())
		last++
	}
	b.series[last].Samples = append(b.series[last].Samples, sample)
	b.samples++
	b.bytes += sample.Bytes()
}

// addRun adds a series' first samples, as far as they fit and keep the order of types that a sequence explains. It returns their number.
func (b *batch) addRun(name labels.Labels, samples []series.Sample) int {
	for i, sample := range samples {
		if b.full() || i > 0 && remotewrite.TypeOf(sample) < remotewrite.TypeOf(samples[i-1]) {
			return i
		}
		b.add(name, sample)
	}
	return len(samples)
}

// apart returns each sample as an entry of its own. Cortex drops a whole entry for one bad sample, and keeps the other entries.
func (b *batch) apart() (entries []series.Series) {
	for _, one := range b.series {
		for sample := range slices.Chunk(one.Samples, 1) {
			entries = append(entries, series.Series{Labels: one.Labels, Samples: sample})
		}
	}
	return entries
}

func (b *batch) full() bool { return b.samples >= batchSamples || b.bytes >= batchBytes }

// sequence is batches that are sent in order. Cortex appends a request's samples in the order of their types, and silently
// drops those that are then out of order. So a series moves on to the next batch where its type goes back in that order.
type sequence struct {
	batches []batch
	// places has the series that have had a histogram.
	places map[seriesHash]place
}

// place is the batch that has a series' last sample, and that sample's type.
type place struct {
	index int
	last  chunkenc.ValueType
}

// add reports whether the sample has filled a batch.
func (s *sequence) add(name labels.Labels, hash seriesHash, sample series.Sample) (full bool) {
	at := s.places[hash]
	kind := remotewrite.TypeOf(sample)
	if kind < at.last {
		at.index++
	}
	at.last = kind
	if at != (place{last: chunkenc.ValFloat}) {
		s.places[hash] = at
	}
	if at.index == len(s.batches) {
		s.batches = append(s.batches, batch{})
	}
	s.batches[at.index].add(name, sample)
	return s.batches[at.index].full()
}

// origin is the replica of an HA pair that a series comes from, or zero. A batch has only one,
// since Cortex and Mimir keep or drop a whole request by its first series.
type origin struct{ cluster, prometheus, replica string }

func originOf(name labels.Labels) origin {
	if !name.Has(replica.ShownLabel) {
		return origin{}
	}
	return origin{name.Get("cluster"), name.Get("prometheus"), name.Get(replica.ShownLabel)}
}

// batcher sends those samples of one source that the ledger lacks.
type batcher struct {
	feed *feed
	sent *ledger
	to   *outbox
	open map[origin]*sequence
	// answered has, by time, the series that the receiver has taken, or that the outbox holds.
	answered map[int64][]seriesHash
}

func newBatcher(f *feed, sent *ledger, to *outbox) *batcher {
	return &batcher{feed: f, sent: sent, to: to, open: map[origin]*sequence{}, answered: map[int64][]seriesHash{}}
}

// add sends each batch that the samples fill.
func (b *batcher) add(ctx context.Context, name labels.Labels, samples []series.Sample) error {
	hash := labels.StableHash(name)
	samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return b.sent.has(momentOf(b.feed.source, s.T), hash) })
	from := originOf(name)
	for _, sample := range samples {
		if b.open[from] == nil {
			b.open[from] = &sequence{places: map[seriesHash]place{}}
		}
		full := b.open[from].add(name, hash, sample)
		if !full {
			continue
		}
		err := b.send(ctx, from)
		if err != nil {
			return err
		}
	}
	return nil
}

// flush sends the batches that are not full.
func (b *batcher) flush(ctx context.Context) error {
	for from := range b.open {
		err := b.send(ctx, from)
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batcher) send(ctx context.Context, from origin) error {
	batches := b.open[from].batches
	delete(b.open, from)
	for _, one := range batches {
		err := b.to.deliver(ctx, one.series)
		if err != nil {
			return err
		}
		b.noteAnswered(one.series)
	}
	return nil
}

func (b *batcher) noteAnswered(all []series.Series) {
	for _, one := range all {
		hash := labels.StableHash(one.Labels)
		for _, sample := range one.Samples {
			b.answered[sample.T] = append(b.answered[sample.T], hash)
		}
	}
}

// record enters what was answered in the ledger. It must follow a failure too.
func (b *batcher) record() {
	for t, hashes := range b.answered {
		b.sent.add(momentOf(b.feed.source, t), hashes)
	}
}
