package export

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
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

// add begins a new entry where a series changes between floats and histograms.
// A receiver appends an entry's floats before its histograms, and would find those out of order.
func (b *batch) add(name labels.Labels, sample series.Sample) {
	last := len(b.series) - 1
	continues := last >= 0 && labels.Equal(b.series[last].Labels, name) && (b.series[last].Samples[0].H == nil) == (sample.H == nil)
	if !continues {
		b.series = append(b.series, series.Series{Labels: name})
		b.bytes += int(name.ByteSize())
		last++
	}
	b.series[last].Samples = append(b.series[last].Samples, sample)
	b.samples++
	b.bytes += sample.Bytes()
}

func (b *batch) full() bool { return b.samples >= batchSamples || b.bytes >= batchBytes }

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
	source plan.Source
	sent   *ledger
	to     *sender
	open   map[origin]*batch
	// answered has, by time, the series that the receiver has taken or refused for good.
	answered map[int64][]seriesHash
}

func newBatcher(source plan.Source, sent *ledger, to *sender) *batcher {
	return &batcher{source: source, sent: sent, to: to, open: map[origin]*batch{}, answered: map[int64][]seriesHash{}}
}

// add sends each batch that the samples fill.
func (b *batcher) add(ctx context.Context, name labels.Labels, samples []series.Sample) error {
	hash := labels.StableHash(name)
	samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return b.sent.has(momentOf(b.source, s.T), hash) })
	from := originOf(name)
	for _, sample := range samples {
		if b.open[from] == nil {
			b.open[from] = &batch{}
		}
		b.open[from].add(name, sample)
		if !b.open[from].full() {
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
	all := b.open[from].series
	delete(b.open, from)
	return b.to.deliver(ctx, all, b.noteAnswered)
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
		b.sent.add(momentOf(b.source, t), hashes)
	}
}
