package remotewrite

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

const (
	pileCount = 32
	// runLength is how many neighbours go to one pile. They share labels, so they compress only together.
	runLength = 256
	// placeBytes is about what an entry of piles.places takes.
	placeBytes = 20
	// pileCopies is how many times over the compressed series are in memory while they are written: here, in their writer,
	// and in the call to the raw store as it is dealt to logs, joined and encoded.
	pileCopies = 6
)

// piles holds the valid series of a large request, compressed. All repeats of a series are in one pile, so each can be merged alone.
type piles struct {
	limits Limits
	room   *admission
	// spare is what the node has charged for the request's body, which is no longer in memory.
	spare int64

	// places has the pile of each series so far, by its hash. If it is nil, the hash alone picks the pile.
	places map[uint32]uint8

	sampled   [pileCount]Encoded
	described Encoded
	// bytes is the size of all the bodies, and weights about what each pile takes when decoded.
	bytes   int
	weights [pileCount]int
	// dealt is the buffers in which one piece is dealt.
	dealt [pileCount][]series.Series
	// rest has all that the decoder found besides series.
	rest batch
	// times covers all samples.
	times pane.Span
}

// holdBeside asks for the memory of a piece of a message that is being dealt.
func (p *piles) holdBeside(message, piece int) bool {
	return p.cover(message + p.bytes + placeBytes*len(p.places) + writeCopies*piece)
}

func (p *piles) cover(bytes int) bool { return p.room.cover(int64(bytes) - p.spare) }

func (p *piles) pileOf(name labels.Labels) uint8 {
	hash := uint32(name.Hash())
	if p.places == nil {
		return uint8(hash % pileCount)
	}
	pile, known := p.places[hash]
	if !known {
		pile = uint8(len(p.places) / runLength % pileCount)
		p.places[hash] = pile
	}
	return pile
}

// areUneven reports whether one pile takes far more than its share when decoded, as when a few neighbours have most samples.
func (p *piles) areUneven() bool {
	total := 0
	for _, weight := range p.weights {
		total += weight
	}
	return slices.Max(p.weights[:]) > max(2*total/pileCount, pieceBytes)
}

// deal takes in the next piece of the request.
func (p *piles) deal(b *batch) error {
	p.rest.extent.add(b.extent)
	p.rest.exemplars += b.exemplars
	p.rest.dropped = p.rest.dropped.plus(b.dropped)
	for _, problem := range b.problems {
		p.rest.refuse(problem)
	}
	var described []series.Series
	for _, s := range b.series {
		for _, sample := range s.Samples {
			p.times = pane.Span{From: min(p.times.From, sample.T), To: max(p.times.To, sample.T)}
		}
		if len(s.Samples) > 0 {
			pile := &p.dealt[p.pileOf(s.Labels)]
			*pile = append(*pile, series.Series{Labels: s.Labels, Samples: s.Samples})
		}
		if !s.Metadata.IsEmpty() {
			described = append(described, series.Series{Labels: labels.FromStrings(model.MetricNameLabel, s.Family()), Metadata: s.Metadata})
		}
	}
	for i, some := range p.dealt {
		p.add(&p.sampled[i], some)
		p.weights[i] += series.Bytes(some...)
		clear(some)
		p.dealt[i] = some[:0]
	}
	p.add(&p.described, described)
	return p.rest.extent.check(&p.limits)
}

func (p *piles) add(pile *Encoded, some []series.Series) {
	if len(some) > 0 {
		body := Encode(some)
		*pile = append(*pile, body)
		p.bytes += len(body)
	}
}

// write stores all samples as one write, and then the metadata.
func (p *piles) write(ctx context.Context, out *outcome) error {
	p.room.charged.Release() // The message is no longer needed.
	p.places = nil
	if !p.cover(pileCopies*p.bytes + p.room.copies*max(slices.Max(p.weights[:]), pieceBytes)) {
		return errBusy
	}
	accepted, err := p.limits.accepted(ctx, p.times)
	if err != nil {
		return err
	}
	var visited [pileCount]pileSummary
	refusals, err := p.limits.WritePieces(ctx, func(visit func([]series.Series) error) error {
		for i := range pileCount {
			b, err := p.decode(i, accepted)
			if err != nil {
				return err
			}
			visited[i] = pileSummary{series: len(b.series), samples: b.applyRefusals(nil), problems: b.problems}
			err = visit(b.series)
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	out.add(&p.rest, sampleCounts{})
	err = p.count(accepted, visited[:], refusals, out)
	if err != nil {
		return err
	}
	return p.described.Each(func(families []series.Series) error {
		return out.writeBatch(ctx, &batch{series: families, origin: slices.Repeat([]int{-1}, len(families))})
	})
}

// pileSummary is what a decoded pile had.
type pileSummary struct {
	series   int
	samples  sampleCounts
	problems []problem
}

// count adds the piles to an outcome. The refusals index the series of all. Only a pile that has some is decoded again.
func (p *piles) count(accepted pane.Span, visited []pileSummary, refusals []series.Refusal, out *outcome) error {
	first := 0
	for i, summary := range visited {
		own := refusalsOf(refusals, first, summary.series)
		first += summary.series
		if len(own) == 0 {
			out.add(&batch{problems: summary.problems}, summary.samples)
			continue
		}
		b, err := p.decode(i, accepted)
		if err != nil {
			return err
		}
		out.add(b, b.applyRefusals(own))
	}
	return nil
}

// refusalsOf returns the refusals of the pile that has count series from first on, as indexes of that pile.
func refusalsOf(all []series.Refusal, first, count int) (own []series.Refusal) {
	for _, refusal := range all {
		refusal.Series -= first
		if refusal.Series >= 0 && refusal.Series < count {
			own = append(own, refusal)
		}
	}
	return own
}

// decode returns the accepted samples of a pile, merged.
func (p *piles) decode(pile int, accepted pane.Span) (*batch, error) {
	b, err := decodeOwn(Join(p.sampled[pile]))
	if err != nil {
		return nil, err
	}
	b.merge()
	b.keepWithin(accepted, p.limits)
	return b, nil
}
