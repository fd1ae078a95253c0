package remotewrite

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// batch is what one request holds.
type batch struct {
	series []series.Series
	// origin gives each series' first place in the request, or -1 for the metadata of version 1.0.
	origin   []int
	problems []problem
	// repeats counts the identical copies of samples that merging dropped.
	repeats   map[place]int
	exemplars int
	// dropped counts the samples that relabelling has dropped.
	dropped sampleCounts
	extent  extent
}

type place struct {
	origin int
	time   int64
}

// problem is samples of one series that are refused for one cause.
type problem struct {
	origin int
	series string
	times  []int64
	cause  string
}

// maxNamed is how many problems an answer spells out.
const maxNamed = 20

func (p problem) String() string {
	switch len(p.times) {
	case 0:
		return fmt.Sprintf("series %s: %s", p.series, p.cause)
	case 1:
		return fmt.Sprintf("series %s, sample at %d: %s", p.series, p.times[0], p.cause)
	}
	return fmt.Sprintf("series %s, %d samples from %d: %s", p.series, len(p.times), p.times[0], p.cause)
}

func (b *batch) refuse(p problem) {
	if len(b.problems) >= maxNamed {
		p.series = ""
	}
	b.problems = append(b.problems, p)
}

func (b *batch) refuseTimes(i int, times []int64, cause string) {
	b.refuseSamples(series.Refusal{Series: i, Times: times, Cause: cause})
}

func (b *batch) refuseSamples(r series.Refusal) {
	var pairs []labels.Label
	if len(b.problems) < maxNamed {
		b.series[r.Series].Labels.Range(func(l labels.Label) { pairs = append(pairs, l) })
	}
	b.refuse(problem{b.origin[r.Series], describe(pairs), r.Times, r.Cause})
}

// describe names a series in one line of bounded length, however bad its labels are.
func describe(pairs []labels.Label) string {
	text := []byte{'{'}
	for i, l := range pairs {
		if i > 0 {
			text = append(text, ", "...)
		}
		if len(text) > 1000 {
			text = append(text, "..."...)
			break
		}
		name := strconv.Quote(l.Name[:min(len(l.Name), 200)])
		text = append(append(text, name[1:len(name)-1]...), '=')
		text = strconv.AppendQuote(text, l.Value[:min(len(l.Value), 200)])
	}
	return string(append(text, '}'))
}

// merge makes the series distinct and their samples rise. Of two values at one time, the first sent wins.
func (b *batch) merge() {
	if !SurelyDistinct(b.series) {
		b.mergeRepeats()
	}
	b.sortAll()
}

const twoValues = "the request has two different values at that time, and the first one is kept"

func (b *batch) sortAll() {
	for i, s := range b.series {
		for j := 1; j < len(s.Samples); j++ {
			if s.Samples[j].T <= s.Samples[j-1].T {
				b.sortSamples(i)
				break
			}
		}
	}
}

// SurelyDistinct reports true only if no two series have the same labels. It seldom reports false if none have,
// and takes a small part of the time and memory of a map.
func SurelyDistinct(series []series.Series) bool {
	// A hash's low bits pick a place, and its high bits mark it.
	marks := make([]uint32, 1<<bits.Len(uint(len(series)*3/2)))
	last := uint64(len(marks) - 1)
	for i := range series {
		hash := series[i].Labels.Hash()
		mark := uint32(hash>>32) | 1
		for ; marks[hash&last] != 0; hash++ {
			if marks[hash&last] == mark {
				return false
			}
		}
		marks[hash&last] = mark
	}
	return true
}

func (b *batch) mergeRepeats() {
	places := make(map[uint64]int, len(b.series))
	kept := 0
next:
	for i, s := range b.series {
		for hash := s.Labels.Hash(); len(s.Samples) > 0; hash++ {
			at, taken := places[hash]
			if !taken {
				places[hash] = kept
				break
			}
			if first := &b.series[at]; labels.Equal(first.Labels, s.Labels) {
				first.Samples = append(first.Samples, s.Samples...)
				if first.Metadata.IsEmpty() {
					first.Metadata = s.Metadata
				}
				continue next
			}
		}
		b.series[kept], b.origin[kept] = s, b.origin[i]
		kept++
	}
	b.series, b.origin = b.series[:kept], b.origin[:kept]
}

func (b *batch) sortSamples(i int) {
	samples := b.series[i].Samples
	slices.SortStableFunc(samples, func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
	var conflicts []int64
	kept := samples[:1]
	for _, s := range samples[1:] {
		switch last := kept[len(kept)-1]; {
		case s.T != last.T:
			kept = append(kept, s)
		case s.Same(last):
			if b.repeats == nil {
				b.repeats = map[place]int{}
			}
			b.repeats[place{b.origin[i], s.T}]++
		default:
			conflicts = append(conflicts, s.T)
		}
	}
	b.series[i].Samples = kept
	if len(conflicts) > 0 {
		b.refuseTimes(i, conflicts, twoValues)
	}
}

// keepRecent refuses the samples that are too old or too new. It needs merged series.
func (b *batch) keepRecent(ctx context.Context, limits Limits) error {
	sent := series.Hull(b.series)
	accepted, err := limits.accepted(ctx, sent)
	if err == nil && accepted.Intersect(sent) != sent {
		b.keepWithin(accepted, limits)
	}
	return err
}

func (b *batch) keepWithin(accepted pane.Span, limits Limits) {
	kept := 0
	for i, s := range b.series {
		from, _ := series.Find(s.Samples, accepted.From)
		to, _ := series.Find(s.Samples, accepted.To+1)
		if from > 0 {
			b.refuseTimes(i, series.Times(s.Samples[:from]), fmt.Sprintf("too old: the limit is %v in the past, and timestamps are in milliseconds", limits.Past))
		}
		if to < len(s.Samples) {
			b.refuseTimes(i, series.Times(s.Samples[to:]), fmt.Sprintf("too far in the future: the limit is %v ahead; check the sender's clock", limits.Future))
		}
		if from < to || len(s.Samples) == 0 {
			s.Samples = s.Samples[from:to]
			b.series[kept], b.origin[kept] = s, b.origin[i]
			kept++
		}
	}
	b.series, b.origin = b.series[:kept], b.origin[:kept]
}

// sampleCounts counts samples as the sender does: one that it sent twice is two.
type sampleCounts struct{ floats, histograms int }

func (b *batch) count(into *sampleCounts, i int, s series.Sample, sign int) {
	n := sign
	if b.repeats != nil {
		n *= 1 + b.repeats[place{b.origin[i], s.T}]
	}
	into.add(s, n)
}

func (t sampleCounts) plus(o sampleCounts) sampleCounts {
	return sampleCounts{t.floats + o.floats, t.histograms + o.histograms}
}

func (t *sampleCounts) add(s series.Sample, n int) {
	if s.H != nil {
		t.histograms += n
	} else {
		t.floats += n
	}
}

// applyRefusals records what the store refused, and returns what it kept.
func (b *batch) applyRefusals(refusals []series.Refusal) (written sampleCounts) {
	for i, s := range b.series {
		for _, sample := range s.Samples {
			b.count(&written, i, sample, 1)
		}
	}
	for _, r := range refusals {
		samples := b.series[r.Series].Samples
		for _, t := range r.Times {
			if at, found := series.Find(samples, t); found {
				b.count(&written, r.Series, samples[at], -1)
			}
		}
		b.refuseSamples(r)
	}
	return written
}

// report is the body of a 400.
func (b *batch) report() string {
	var lines []string
	for _, p := range b.problems[:min(len(b.problems), maxNamed)] {
		lines = append(lines, p.String())
	}
	if more := len(b.problems) - maxNamed; more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more problems", more))
	}
	return strings.Join(append(lines, "All other samples of the request are stored."), "\n")
}
