package export

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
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

func (b *batch) full() bool { return b.samples >= batchSamples || b.bytes >= batchBytes }

// sequence is batches that are sent in order. Cortex appends a request's samples in the order of their types, and silently
// drops those that are then out of order. So a series moves on to the next batch where its type goes back in that order.
type sequence struct {
	batches []batch
	// singly gives a batch only one sample of each series.
	singly bool
	// places has the series that have had a histogram, or with singly all.
	places map[seriesHash]place
}

// place is the batch that has a series' last sample, and that sample's type.
type place struct {
	index int
	last  chunkenc.ValueType
}

// add reports whether the sample has filled a batch.
func (s *sequence) add(name labels.Labels, hash seriesHash, sample series.Sample) (full bool) {
	at, isKnown := s.places[hash]
	kind := remotewrite.TypeOf(sample)
	if kind < at.last || s.singly && isKnown {
		at.index++
	}
	at.last = kind
	if s.singly || at != (place{last: chunkenc.ValFloat}) {
		s.places[hash] = at
	}
	if at.index == len(s.batches) {
		s.batches = append(s.batches, batch{})
	}
	s.batches[at.index].add(name, sample)
	return s.batches[at.index].full()
}

// lane tells apart the samples that must not share a request.
type lane struct {
	origin
	// A series that is owed samples may well be refused again. A receiver that keeps the rest of such a request may then
	// refuse the repeats of all but each series' last sample. So these series go by themselves, one sample at a time.
	isSuspect bool
	standing  standing
}

// offerer sends one request.
type offerer func(context.Context, []series.Series) (verdict, answer, error)

// batcher sends those samples of one source that the ledger lacks, and enters in its account what is not taken.
type batcher struct {
	*tally
	to      *receiver
	account *account
	offer   offerer
	// only, unless it is zero, is the one replica to send. It is offered though it is owed.
	only origin

	open map[lane]*sequence
	// suspects and standings are fixed for the read, so that the parts of a series stay in one lane, and so in order.
	suspects  map[seriesHash]bool
	standings map[seriesHash]standing
	// passedOver has the replicas that the receiver has not elected during this read.
	passedOver map[origin]bool
	// seen counts the samples that were read.
	seen int
}

func newBatcher(r *run, a *account, offer offerer) *batcher {
	return &batcher{
		tally: newTally(r.sent, a.source), to: r.to, account: a, offer: offer,
		open: map[lane]*sequence{}, standings: map[seriesHash]standing{}, passedOver: map[origin]bool{},
	}
}

// add sends each batch that the samples fill.
func (b *batcher) add(ctx context.Context, name labels.Labels, samples []series.Sample) error {
	b.seen += len(samples)
	from := originOf(name)
	if b.only != (origin{}) && from != b.only {
		return nil
	}
	hash := labels.StableHash(name)
	samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return b.had(s.T, hash) })
	if len(samples) == 0 {
		return nil
	}
	if now := b.sent.standings.of(name, hash); now != proven && b.standings[hash] == proven {
		b.standings[hash] = now
	}
	in := lane{from, b.suspects[hash], b.standings[hash]}
	for _, sample := range samples {
		if b.open[in] == nil {
			b.open[in] = &sequence{singly: in.isSuspect, places: map[seriesHash]place{}}
		}
		full := b.open[in].add(name, hash, sample)
		if !full {
			continue
		}
		err := b.send(ctx, in)
		if err != nil {
			return err
		}
	}
	return nil
}

// suspectsOf returns the series that an account owes samples of.
func suspectsOf(a *account) map[seriesHash]bool {
	suspects := map[seriesHash]bool{}
	for hash := range a.series {
		suspects[hash] = true
	}
	return suspects
}

func (b *batcher) omit(labels.Labels) {}

// flush sends the batches that are not full.
func (b *batcher) flush(ctx context.Context) error {
	for in := range b.open {
		err := b.send(ctx, in)
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batcher) send(ctx context.Context, in lane) error {
	batches := b.open[in].batches
	delete(b.open, in)
	for _, one := range batches {
		err := b.deliver(ctx, in.origin, one.series)
		if err != nil {
			return err
		}
	}
	return nil
}

// deliver returns nil once each sample of a batch is taken or owed.
func (b *batcher) deliver(ctx context.Context, from origin, all []series.Series) error {
	if b.passedOver[from] || from != b.only && b.account.replicaWaits(from) {
		b.account.oweReplica(from, pane.Spans{series.Hull(all)})
		return nil
	}
	all = slices.DeleteFunc(all, b.queue)
	if len(all) == 0 {
		return nil
	}
	v, last, err := b.offer(ctx, all)
	if err != nil {
		return err
	}
	switch v {
	case taken:
		b.noteTaken(all)
	case notElected:
		b.passedOver[from] = true
		b.account.oweReplica(from, pane.Spans{series.Hull(all)})
	case refused:
		b.account.answer = last
		for _, one := range all {
			b.account.oweSeries(one)
		}
	}
	return nil
}

// queue reports whether it has put some samples behind those of their series that wait.
func (b *batcher) queue(one series.Series) bool {
	if len(b.account.series) == 0 {
		return false
	}
	d := b.account.series[labels.StableHash(one.Labels)]
	if d == nil || !d.waits(b.to) {
		return false
	}
	b.account.oweSeries(one)
	return true
}
