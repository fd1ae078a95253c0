package raw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// lookBehind is how far before a late write the store looks for free time. Ahead, it looks to the end.
const lookBehind = 2 * time.Hour

var (
	stripeSeed = maphash.MakeSeed()
	tooOld     = fmt.Sprintf("too old: the raw store takes samples up to %v before its newest", oldest)
	tooNew     = fmt.Sprintf("too far in the future: the limit is %v ahead of the raw store's clock", remotewrite.DefaultFuture)
)

// stripe admits one writer at a time to the series of some origins. Otherwise two values for one
// time could both pass their check, and the TSDB would drop one of them without a word.
type stripe struct {
	sync.Mutex
	// gaps spares a load of history from reading the store before each write. It is keyed by labels' hash.
	gaps map[uint64]gaps
	used bool
}

// gaps is times at which a series has no samples, and at which the TSDB takes none in order.
type gaps struct {
	series labels.Labels
	free   pane.Spans
}

func (s *stripe) forgetIdle() {
	s.Lock()
	defer s.Unlock()
	if !s.used {
		s.gaps = nil
	}
	s.used = false
}

// take reports whether span is known to be free. Afterwards it is not.
func (s *stripe) take(series labels.Labels, span pane.Span) bool {
	hash := series.Hash()
	g := s.gaps[hash]
	at := slices.IndexFunc(g.free, func(free pane.Span) bool { return free.Has(span.From) && free.Has(span.To) })
	if at < 0 || len(g.free) > 8 || !labels.Equal(g.series, series) {
		delete(s.gaps, hash)
		return false
	}
	g.free = g.free.Subtract(pane.Spans{span})
	s.gaps[hash], s.used = g, true
	return true
}

func (s *stripe) remember(series labels.Labels, free ...pane.Span) {
	if s.gaps == nil {
		s.gaps = map[uint64]gaps{}
	}
	s.gaps[series.Hash()], s.used = gaps{series, pane.Set(free...)}, true
}

// write is rawclient.Store's Write, for series that are distinct and whose samples rise.
func (s *store) write(ctx context.Context, series []rawclient.Series, marker *rawclient.Marker) ([]rawclient.Refusal, error) {
	db, err := s.acquire()
	if err != nil {
		return nil, err
	}
	defer db.users.Done()
	if err := errors.Join(s.hasRoom(1), db.logs.failure()); err != nil {
		return nil, err
	}
	horizon, err := s.clock.horizon(series)
	if err = cmp.Or(err, checkMarker(marker, horizon, db.Head().MaxTime())); err != nil {
		return nil, err
	}
	w := write{db: db, series: series, horizon: horizon, account: s.account}
	if err := w.apply(ctx); err != nil {
		return nil, err
	}
	s.families.add(series)
	if marker != nil {
		// Late samples are in a log of their own, which a crash could lose while it keeps the marker.
		if w.late {
			if err := db.logs.sync(); err != nil {
				return nil, err
			}
		}
		m := write{db: db, series: []rawclient.Series{marker.Series()}, horizon: int64(marker.Position)}
		if err := m.apply(context.WithoutCancel(ctx)); err != nil {
			return nil, err
		}
		if len(m.refusals) > 0 {
			return nil, fmt.Errorf("marker %d of %q is refused: %s", marker.Position, marker.Writer, m.refusals[0].Cause)
		}
	}
	// A write that added nothing syncs too: the first copy of its samples may not be on disk yet.
	if err := db.logs.sync(); err != nil {
		return nil, err
	}
	return w.refusals, nil
}

// write adds series to the TSDB without syncing.
type write struct {
	db      *database
	series  []rawclient.Series
	horizon int64
	// account admits new series. A marker has none, since no write can be acknowledged without it.
	account *memory.Account

	refusals []rawclient.Refusal
	// late is set if any series was not in order.
	late bool
}

// pending is samples that may meet ones that the store holds.
type pending struct {
	rawclient.Series
	index int
}

func (w *write) apply(ctx context.Context) (err error) {
	defer w.db.endOnPanic(&err)
	var stripes []int
	for _, s := range w.series {
		if i := w.db.stripeOf(s.Labels); len(stripes) == 0 || stripes[len(stripes)-1] != i {
			stripes = append(stripes, i)
		}
	}
	slices.Sort(stripes)
	for _, i := range slices.Compact(stripes) {
		w.db.stripes[i].Lock()
		defer w.db.stripes[i].Unlock()
	}
	late, err := w.addInOrder(ctx)
	if w.late = len(late) > 0; err != nil || !w.late {
		return err
	}
	if err := w.dropHeld(ctx, late); err != nil {
		return err
	}
	return w.addLate(ctx, late)
}

// endOnPanic refuses this write and all others, and ends the process once those answers have had time to leave.
// The TSDB panics if it cannot write a chunk, with locks held, so it can be neither used nor closed.
func (db *database) endOnPanic(err *error) {
	if cause := recover(); cause != nil {
		db.wrecked.Store(true)
		db.logs.fail(fmt.Errorf("%v", cause))
		*err = db.logs.failure()
		stack := debug.Stack()
		time.AfterFunc(time.Second, func() { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) })
	}
}

func (db *database) stripeOf(series labels.Labels) int {
	return int(maphash.String(stripeSeed, rawclient.Origin(series)) % uint64(len(db.stripes)))
}

// addInOrder adds the series if the samples of each follow its newest. Otherwise it adds none and returns them all,
// since a read must find a write whole, and so it takes one transaction.
func (w *write) addInOrder(ctx context.Context) (late []pending, err error) {
	app := w.db.AppenderV2(ctx)
	inOrder := true
	var leftOut []int
	for i, s := range w.series {
		due := w.due(s.Samples)
		for _, sample := range s.Samples[len(due):] {
			w.refuse(i, sample.T, tooNew)
		}
		s.Samples = due
		ref, admitted := w.admit(app, s)
		if !admitted {
			w.refusals = append(w.refusals, rawclient.Refusal{Series: i, Times: rawclient.Times(s.Samples), Cause: full, ForNow: true})
			leftOut = append(leftOut, i)
			continue
		}
		for j := 0; inOrder && j < len(s.Samples); j++ {
			sample := s.Samples[j]
			if inOrder = sample.T > w.db.doubtful; inOrder {
				ref, err = app.Append(ref, s.Labels, 0, sample.T, sample.F, nil, sample.H, storage.AOptions{RejectOutOfOrder: true})
				inOrder = err == nil
			}
		}
	}
	if inOrder {
		return nil, w.db.logs.commit(app)
	}
	for i, s := range w.series {
		if _, out := slices.BinarySearch(leftOut, i); !out {
			if s.Samples = w.due(s.Samples); len(s.Samples) > 0 {
				late = append(late, pending{s, i})
			}
		}
	}
	return late, w.db.logs.rollBack(app)
}

// due returns the samples that are not past the horizon.
func (w *write) due(samples []rawclient.Sample) []rawclient.Sample {
	if n := len(samples); n == 0 || samples[n-1].T <= w.horizon {
		return samples
	}
	ahead, _ := rawclient.Find(samples, w.horizon+1)
	return samples[:ahead]
}

// dropHeld removes the samples at whose times the store has one, and refuses those that differ.
func (w *write) dropHeld(ctx context.Context, late []pending) error {
	var unknown []rawclient.Series
	var places []*pending
	for i := range late {
		p := &late[i]
		span := pane.Span{From: p.Samples[0].T, To: p.Samples[len(p.Samples)-1].T}
		if !w.db.stripes[w.db.stripeOf(p.Labels)].take(p.Labels, span) {
			unknown, places = append(unknown, p.Series), append(places, p)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	from := rawclient.Hull(unknown).From
	span := pane.Span{From: min(from, max(from, 0)-lookBehind.Milliseconds()), To: rawclient.EndOfTime}
	held, err := rawclient.Compare(ctx, newest{w.db}, unknown, span, false)
	if err != nil {
		return err
	}
	inOrderFrom, _ := w.db.Head().AppendableMinValidTime()
	for i, h := range held {
		p := places[i]
		if h.After > span.To {
			h.After = inOrderFrom
		}
		w.db.stripes[w.db.stripeOf(p.Labels)].remember(p.Labels,
			pane.Span{From: h.Before + 1, To: p.Samples[0].T - 1}, pane.Span{From: p.Samples[len(p.Samples)-1].T + 1, To: h.After - 1})
		p.Samples = h.Absent
		for _, t := range h.Conflicts {
			w.refuse(p.index, t, rawclient.Conflict)
		}
	}
	return nil
}

func (w *write) addLate(ctx context.Context, late []pending) error {
	w.db.lateWrites.RLock()
	defer w.db.lateWrites.RUnlock()
	defer w.db.snapshots.announce(newLateWrite(late))()
	app := w.db.AppenderV2(ctx)
	for _, p := range late {
		var ref storage.SeriesRef
		for _, sample := range p.Samples {
			added, err := app.Append(ref, p.Labels, 0, sample.T, sample.F, nil, sample.H, storage.AOptions{})
			switch {
			case err == nil:
				ref = added
			case errors.Is(err, storage.ErrTooOldSample):
				w.refuse(p.index, sample.T, tooOld)
			default:
				return errors.Join(fmt.Errorf("series %s: %w", p.Labels, err), w.db.logs.rollBack(app))
			}
		}
		w.db.late.Add(int64(len(p.Samples)))
	}
	if slices.ContainsFunc(late, mayBePadded) {
		w.db.padding.Lock()
		defer w.db.padding.Unlock()
	}
	return w.db.logs.commit(app)
}

func (w *write) refuse(series int, t int64, cause string) {
	if last := len(w.refusals) - 1; last >= 0 && w.refusals[last].Series == series && w.refusals[last].Cause == cause {
		w.refusals[last].Times = append(w.refusals[last].Times, t)
		return
	}
	w.refusals = append(w.refusals, rawclient.Refusal{Series: series, Times: []int64{t}, Cause: cause})
}
