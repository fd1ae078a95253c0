package samples

import (
	"iter"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Excess returns the times, by the index of their series, of those of a batch's samples before a time
// that would give a series more than so many in one of a foreign store's blocks. Samples that are held already add nothing.
func (s *Store) Excess(batch []rawclient.Series, before int64, most int) (map[int][]int64, error) {
	if rawclient.Hull(batch).From >= before {
		return nil, nil
	}
	snapshot, err := s.snapshot(allTime)
	if err != nil {
		return nil, err
	}
	defer release(snapshot.segments)
	var key []byte
	var run Run
	return Excess(batch, before, most, func(sent rawclient.Series, block pane.Span) (held []rawclient.Sample, _ error) {
		key = KeyOf(key, sent.Labels)
		err := snapshot.lookup(key, block, func(series *Series) error {
			if !series.mayHold(most - len(sent.Samples) + 1) {
				return nil
			}
			err := series.Read(&run, nil)
			held = slices.Collect(run.All())
			return err
		})
		return held, err
	})
}

// Excess is Store.Excess beside any store. heldIn returns at least what that has of a series in a block, unless it is too little to matter.
func Excess(batch []rawclient.Series, before int64, most int, heldIn func(rawclient.Series, pane.Span) ([]rawclient.Sample, error)) (map[int][]int64, error) {
	excess := map[int][]int64{}
	for i, series := range batch {
		for block, part := range LateByBlock(series, before) {
			held, err := heldIn(part, block)
			if err != nil {
				return nil, err
			}
			if times := Past(part.Samples, held, block, most); len(times) > 0 {
				excess[i] = append(excess[i], times...)
			}
		}
	}
	return excess, nil
}

// LateByBlock cuts the samples of a series before a time by a foreign store's blocks.
func LateByBlock(series rawclient.Series, before int64) iter.Seq2[pane.Span, rawclient.Series] {
	return func(yield func(pane.Span, rawclient.Series) bool) {
		part := series
		for rest := series.Samples[:placeOf(series.Samples, before)]; len(rest) > 0; rest = rest[len(part.Samples):] {
			block := rawclient.BlockOf(rest[0].T)
			if part.Samples = rest[:placeOf(rest, block.To+1)]; !yield(block, part) {
				return
			}
		}
	}
}

// Past returns the times of those samples sent for a block that would give it more than so many, beside those that are held.
func Past(sent, held []rawclient.Sample, block pane.Span, most int) (times []int64) {
	room := most - (placeOf(held, block.To+1) - placeOf(held, block.From))
	for _, sample := range sent {
		if _, found := rawclient.Find(held, sample.T); !found {
			if room--; room < 0 {
				times = append(times, sample.T)
			}
		}
	}
	return times
}

func placeOf(samples []rawclient.Sample, t int64) int {
	i, _ := rawclient.Find(samples, t)
	return i
}

// mayHold goes by the digests, which count only floats, to tell whether a series may have so many samples.
func (s *Series) mayHold(samples int) bool {
	n := len(s.recent)
	for i := range s.pieces {
		if n += s.pieces[i].count; s.pieces[i].wild {
			return true
		}
	}
	return n >= samples
}
