// Package samples keeps an agent's own recent samples on disk.
package samples

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/rawstore"
)

// ErrCorrupt means that the store is damaged. The remedy is to delete its folder and refill it.
var ErrCorrupt = errors.New("the sample store is damaged")

// Store is a storage.Queryable over one agent's samples. It is safe for concurrent use.
type Store struct {
	db           *tsdb.DB
	dir          string
	sourceLabels plan.SourceLabels

	mu    sync.Mutex
	tails map[plan.Source]map[uint64]Tail
}

// Open opens or creates the store in dir.
func Open(dir string, sourceLabels plan.SourceLabels, log *slog.Logger) (*Store, error) {
	opts := tsdb.DefaultOptions()
	opts.OutOfOrderTimeWindow = math.MaxInt64 / 4
	opts.StripeSize = 64
	opts.NoLockfile = true
	db, err := tsdb.Open(dir, log, nil, opts, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return &Store{db: db, dir: dir, sourceLabels: sourceLabels, tails: map[plan.Source]map[uint64]Tail{}}, nil
}

// Querier implements storage.Queryable.
func (s *Store) Querier(mint, maxt int64) (storage.Querier, error) { return s.db.Querier(mint, maxt) }

// Check returns the samples that conflict with a held value at the same time.
func (s *Store) Check(batch []rawstore.Series) ([]rawstore.Refusal, error) {
	var refusals []rawstore.Refusal
	for i, series := range batch {
		source, _ := s.sourceLabels.Of(series.Labels)
		s.mu.Lock()
		tail := s.tails[source][series.Labels.Hash()]
		s.mu.Unlock()
		if len(series.Samples) == 0 || tail.gap != 0 && series.Samples[0].T > tail.newest {
			continue
		}
		times, err := s.conflicts(series)
		if err != nil {
			return nil, err
		}
		if len(times) > 0 {
			refusals = append(refusals, rawstore.Refusal{Series: i, Times: times, Cause: "a different value is already stored at this timestamp"})
		}
	}
	return refusals, nil
}

func (s *Store) conflicts(series rawstore.Series) (times []int64, err error) {
	q, err := s.db.Querier(series.Samples[0].T, series.Samples[len(series.Samples)-1].T)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	var matchers []*labels.Matcher
	series.Labels.Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	set := q.Select(context.Background(), false, nil, matchers...)
	for set.Next() {
		if !labels.Equal(set.At().Labels(), series.Labels) {
			continue
		}
		it := set.At().Iterator(nil)
		for _, sample := range series.Samples {
			kind := it.Seek(sample.T)
			if kind == chunkenc.ValNone || it.AtT() != sample.T {
				continue
			}
			same := false
			if kind == chunkenc.ValFloat {
				_, f := it.At()
				same = sample.H == nil && math.Float64bits(f) == math.Float64bits(sample.F)
			} else {
				_, h := it.AtFloatHistogram(nil)
				same = h.Equals(sample.H)
			}
			if !same {
				times = append(times, sample.T)
			}
		}
	}
	return times, set.Err()
}

// Add stores samples of any age. The TSDB cannot replace a held value, and keeps the first.
func (s *Store) Add(batch []rawstore.Series) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	app := s.db.Appender(context.Background())
	for _, series := range batch {
		source, _ := s.sourceLabels.Of(series.Labels)
		if s.tails[source] == nil {
			s.tails[source] = map[uint64]Tail{}
		}
		hash := series.Labels.Hash()
		tail := s.tails[source][hash]
		var ref storage.SeriesRef
		for _, sample := range series.Samples {
			var err error
			if sample.H != nil {
				ref, err = app.AppendHistogram(ref, series.Labels, sample.T, nil, sample.H.Copy())
			} else {
				ref, err = app.Append(ref, series.Labels, sample.T, sample.F)
			}
			if err != nil && !errors.Is(err, storage.ErrDuplicateSampleForTimestamp) {
				return errors.Join(err, app.Rollback())
			}
			tail.Observe(sample)
		}
		s.tails[source][hash] = tail
	}
	return app.Commit()
}

// Behind returns, for each of the sources that has not ended, the times at which it is behind.
func (s *Store) Behind(sources []plan.Source) []pane.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	var spans []pane.Span
	for _, source := range sources {
		progress := NewProgress()
		for _, tail := range s.tails[source] {
			progress.Add(tail)
		}
		if span, ok := progress.Behind(); ok {
			spans = append(spans, span)
		}
	}
	return spans
}

// Sync makes all that was added durable, and then the note.
func (s *Store) Sync(note []byte) error {
	logs, err := filepath.Glob(filepath.Join(s.dir, "w[ab]l", "0*"))
	if err != nil {
		return err
	}
	for _, name := range logs {
		f, err := os.Open(filepath.Clean(name))
		if err == nil {
			err = errors.Join(f.Sync(), f.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return renameio.WriteFile(filepath.Join(s.dir, "note"), note, 0o600)
}

// Note returns the note of the last Sync, or nil.
func (s *Store) Note() []byte {
	note, _ := os.ReadFile(filepath.Join(s.dir, "note"))
	return note
}

// Trim lets go of samples older than before.
func (s *Store) Trim(before int64) error {
	return s.db.Delete(context.Background(), math.MinInt64, before-1, labels.MustNewMatcher(labels.MatchRegexp, labels.MetricName, ".+"))
}

// Close closes the store.
func (s *Store) Close() error { return s.db.Close() }
