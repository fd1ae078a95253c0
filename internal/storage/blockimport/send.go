package blockimport

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// batchBytes is the size at which a batch is sent. Tests lower it.
var batchBytes = 16 << 20

// batchSources is how many sources a batch may have. Its log's owner needs memory for each.
const batchSources = 4096

// sender reads series of one log, and sends them in batches.
// A batch has the beats for its own samples, so a replica's samples never show without them.
type sender struct {
	store  Store
	log    int
	reader reader
	// sent is called after each batch, with the number of places that were finished.
	sent func(places int, result Result)

	batch   samplelog.Batch
	places  int
	sources int
	// beats has those of the batch, by the bytes of their labels.
	beats     map[string]series.Series
	beatBytes int
}

func (s *sender) sendAll(ctx context.Context, entries []*entry) error {
	for i, e := range entries {
		if i == 0 || e.source != entries[i-1].source {
			err := s.beginSource(ctx)
			if err != nil {
				return err
			}
		}
		samples, err := s.reader.read(ctx, e)
		if err != nil {
			return err
		}
		err = s.add(ctx, series.Series{Labels: e.labels, Samples: samples})
		if err != nil {
			return err
		}
		s.places += len(e.places)
	}
	return s.flush(ctx)
}

func (s *sender) beginSource(ctx context.Context) (err error) {
	if s.sources == batchSources {
		err = s.flush(ctx)
	}
	s.sources++
	return err
}

func (s *sender) add(ctx context.Context, one series.Series) error {
	for len(one.Samples) > 0 {
		taken := s.batch.Add(one)
		s.addBeats(series.Series{Labels: one.Labels, Samples: one.Samples[:taken]})
		one.Samples = one.Samples[taken:]
		if s.batch.Bytes()+s.beatBytes < batchBytes {
			continue
		}
		err := s.flush(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) addBeats(one series.Series) {
	for _, beats := range replica.Beats([]series.Series{one}) {
		key := string(beats.Labels.Bytes(nil))
		known, found := s.beats[key]
		if slices.Equal(known.Samples, beats.Samples) {
			continue
		}
		if found {
			// Beats are copies too, so the beats for two series of them are their union.
			beats = replica.Beats([]series.Series{known, beats})[0]
			s.beatBytes -= series.Bytes(known)
		}
		s.beats[key] = beats
		s.beatBytes += series.Bytes(beats)
	}
}

func (s *sender) flush(ctx context.Context) error {
	for _, beats := range s.beats {
		for len(beats.Samples) > 0 {
			taken := s.batch.Add(beats)
			beats.Samples = beats.Samples[taken:]
		}
	}
	result := s.reader.result
	if s.batch.Bytes() > 0 {
		var err error
		result.Counts, err = s.store.Import(ctx, s.log, s.batch.Encode())
		if err != nil {
			return err
		}
	}
	s.sent(s.places, result)
	s.reader.result = Result{}
	s.batch = samplelog.Batch{}
	s.places, s.sources, s.beatBytes = 0, 0, 0
	clear(s.beats)
	return nil
}
