package raw

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
)

// readHandler serves Remote Read.
type readHandler struct {
	store  *store
	server remoteread.Server
	// vet, if set, may refuse a read of some times.
	vet func(r *http.Request, from, to int64) error
}

func newReadHandler(s *store, turns *schedule.Queue, log *slog.Logger) *readHandler {
	return &readHandler{store: s, server: remoteread.Server{Turns: turns, Log: log}}
}

func (h *readHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request, err := remoteread.Decode(w, r)
	if err != nil {
		remoteread.Refuse(w, err)
		return
	}
	for _, s := range request.Selections {
		if !slices.ContainsFunc(s.Matchers, namesMarkers) {
			memory.HoldOf(r.Context()).Lower()
		}
	}
	if from, to := request.Hull(); h.vet != nil {
		if err := h.vet(r, from, to); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	db, err := h.store.acquire()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer db.users.Done()
	ctx, cancel := schedule.Receive(r.Context(), r.Header)
	defer cancel()
	err = h.server.Answer(ctx, w, request, readable{db, h.server.Turns})
	switch {
	case err == nil:
	case errors.Is(err, remoteread.ErrTooManySamples):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errUnclaimed):
		http.Error(w, err.Error(), http.StatusForbidden)
	case errors.Is(err, memory.ErrShort), errors.Is(err, errOvertaken), errors.Is(err, errNoScope):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// readable is a database as one Remote Read request may see it.
type readable struct {
	db    *database
	turns *schedule.Queue
}

func (r readable) Querier(from, to int64) (storage.Querier, error) {
	q, err := r.db.Querier(from, to)
	return &sampleReader{Querier: q, db: r.db}, err
}

func (r readable) ChunkQuerier(from, to int64) (storage.ChunkQuerier, error) {
	q, snapshot, err := r.db.chunkQuerier(from, to)
	return &chunkReader{ChunkQuerier: q, from: r, snapshot: snapshot}, err
}

type sampleReader struct {
	storage.Querier
	db *database
	// charged is for the last selection, which has ended when the next begins.
	charged memory.Share
}

func (q *sampleReader) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	s := newSelection(hints.Start, hints.End, matchers)
	q.charged.Release()
	q.charged = memory.Share{Hold: memory.HoldOf(ctx)}
	if err := q.db.chargeSelect(ctx, s, &q.charged); err != nil {
		return storage.ErrSeriesSet(err)
	}
	return &shownSamples{SeriesSet: q.Querier.Select(ctx, sorted, hints, s.matchers...), ctx: ctx, selection: s}
}

// shownSamples leaves out the series that the caller may not read.
type shownSamples struct {
	storage.SeriesSet
	ctx       context.Context
	selection selection
	err       error
}

func (s *shownSamples) Next() (shown bool) {
	for !shown && s.err == nil && s.SeriesSet.Next() {
		shown, s.err = readerOf(s.ctx).shows(s.ctx, s.selection, s.At().Labels())
	}
	return shown
}

func (s *shownSamples) Err() error { return errors.Join(s.err, s.SeriesSet.Err()) }

type chunkReader struct {
	storage.ChunkQuerier
	from     readable
	snapshot *snapshot
	// charged is for the last selection, which has ended when the next begins.
	charged memory.Share
}

func (q *chunkReader) Close() error {
	defer q.snapshot.end()
	return q.ChunkQuerier.Close()
}

func (q *chunkReader) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.ChunkSeriesSet {
	s := newSelection(hints.Start, hints.End, matchers)
	if err := q.charge(ctx, s); err != nil {
		return storage.ErrChunkSeriesSet(err)
	}
	return &shownChunks{
		ChunkSeriesSet: q.ChunkQuerier.Select(ctx, sorted, hints, s.matchers...),
		ctx:            ctx, selection: s, snapshot: q.snapshot, probe: readerOf(ctx) != nil && hints.Func == "series",
	}
}

// charge takes a turn, since counting a label's values lists them. That list is the one thing that is not charged first.
func (q *chunkReader) charge(ctx context.Context, s selection) error {
	q.charged.Release()
	q.charged = memory.Share{Hold: memory.HoldOf(ctx)}
	if !slices.ContainsFunc(s.matchers, listsValues) {
		return nil
	}
	turn, err := q.from.turns.Enter(ctx, schedule.Work{Cost: time.Millisecond})
	if err != nil {
		return err
	}
	defer turn.Leave()
	return q.from.db.chargeSelect(ctx, s, &q.charged)
}

// shownChunks leaves out the series that the caller may not read, and the samples that its snapshot hides.
type shownChunks struct {
	storage.ChunkSeriesSet
	ctx       context.Context
	selection selection
	snapshot  *snapshot
	// probe is set for an agent's look-up, which learns only whether any series matches.
	probe, probed bool
	err           error
}

func (s *shownChunks) Next() (shown bool) {
	if s.probe {
		shown = !s.probed && s.ChunkSeriesSet.Next()
		s.probed = true
		return shown
	}
	reader := readerOf(s.ctx)
	if reader == nil {
		return s.ChunkSeriesSet.Next()
	}
	for !shown && s.err == nil && s.ChunkSeriesSet.Next() {
		shown, s.err = reader.shows(s.ctx, s.selection, s.ChunkSeriesSet.At().Labels())
	}
	return shown
}

func (s *shownChunks) At() storage.ChunkSeries {
	if s.probe {
		return &storage.ChunkSeriesEntry{Lset: withheld}
	}
	return committedSeries{s.ChunkSeriesSet.At(), s.snapshot}
}

func (s *shownChunks) Err() error { return errors.Join(s.err, s.ChunkSeriesSet.Err()) }

type committedSeries struct {
	storage.ChunkSeries
	snapshot *snapshot
}

func (s committedSeries) Iterator(reuse chunks.Iterator) chunks.Iterator {
	it, ok := reuse.(*committed)
	if !ok {
		it = &committed{snapshot: s.snapshot}
	}
	it.reset(s.ChunkSeries)
	return it
}
