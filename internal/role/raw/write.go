package raw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// lookBehind is how far before a late write the store looks for free time. Ahead, it looks to the end.
	lookBehind = 2 * time.Hour
	// moveWait is how long a write waits for late samples to move to disk. It is less than an agent waits for the store.
	moveWait = 3 * time.Second
	// transactionBytes bounds a transaction, by encodedBytes. The TSDB takes ten times that for it, and keeps the buffers.
	transactionBytes = 4 << 20
)

var (
	tooOld = fmt.Sprintf("too old: the raw store takes samples up to %v before its newest, and none past its retention", oldestResent)
	tooNew = fmt.Sprintf("too far in the future: the limit is %v ahead of the raw store's clock", remotewrite.DefaultFuture)
)

// write is rawclient.Store's Write, for series that are distinct and whose samples rise.
func (s *store) write(ctx context.Context, series []rawclient.Series, marker *rawclient.Marker) ([]rawclient.Refusal, error) {
	return s.store(ctx, remotewrite.Forward{Series: series, Marker: marker})
}

func (s *store) store(ctx context.Context, f remotewrite.Forward) ([]rawclient.Refusal, error) {
	series, marker := f.Series, f.Marker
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
	var w write
	defer func() {
		if db.logs.failure() == nil { // Otherwise the database is opened again, which finishes the write.
			w.dropRedo()
		}
	}()
	for deadline := time.Now().Add(moveWait); ; {
		_, _, freed := db.lateSamples.state()
		w = write{db: db, series: series, horizon: horizon, limited: true}
		if err = w.apply(ctx); err == nil {
			break
		}
		if !errors.Is(err, errLateFull) || time.Now().After(deadline) || !await.SleepUnless(ctx, time.Until(deadline), freed) {
			return nil, err
		}
	}
	db.unmapped.Add(encodedBytes(series))
	s.families.add(series, db.shares.metadata)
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
	if f.KeepsPast != nil {
		*f.KeepsPast = w.keepsPast
	}
	// The head lacks known series only once an overfull store has shed them.
	rawclient.ExemptKnown(ctx, s, series, w.refusals, time.UnixMilli(horizon).Add(-remotewrite.DefaultFuture))
	return w.refusals, nil
}

// write adds series to the TSDB without syncing.
type write struct {
	db      *database
	series  []rawclient.Series
	horizon int64
	// limited is set if the write must fit in the store's shares. A marker need not, since no write can be acknowledged without it.
	limited bool

	// promised is what the write has added to the census's, and lasting the part of it for series that will stay in the head.
	promised, lasting int64
	refusals          []rawclient.Refusal
	// beaten has the hashes of the beats that are due for the series before index looked.
	beaten map[uint64]bool
	looked int
	// keepsPast is set if the whole write would change nothing that reads show before its oldest sample.
	keepsPast bool
	// late is set if any series was not in order.
	late bool
	// redo is the path of the file from which a start would finish the write, if it has one.
	redo string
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
	defer func() { w.db.census.promised.Add(-w.promised) }()
	if w.limited && replica.HasCopies(w.series) {
		// Writes of one target share the stripe of its beats.
		revises, unknown := w.db.pairs.Revises(ctx, newest{w.db}, w.series, rawclient.Hull(w.series))
		w.keepsPast = unknown == nil && !revises
		defer func() { w.retractVotes(err) }()
	}
	late, err := w.addInOrder(ctx)
	if w.late = len(late) > 0; err != nil || !w.late {
		return err
	}
	if err = w.dropHeld(ctx, late); err == nil {
		err = w.addLate(ctx, late)
	}
	if err != nil {
		// The time before a sample is out of order only once that sample is stored.
		for _, p := range late {
			w.db.stripes[w.db.stripeOf(p.Labels)].forget(p.Labels.Hash())
		}
	}
	return err
}

// retractVotes voids what was concluded from those of the write's beats and `up` that were not stored.
func (w *write) retractVotes(failure error) {
	if failure != nil {
		w.db.pairs.Forget(w.series...)
	}
	for _, refusal := range w.refusals {
		if s := w.series[refusal.Series]; replica.IsVote(s.Labels) {
			w.db.pairs.Forget(s)
			w.keepsPast = false
		}
	}
}

// addInOrder adds the series if the samples of each follow its newest, and fit in one transaction. Otherwise it adds none
// and returns them all, since only a snapshot can then hide the write until it is whole.
func (w *write) addInOrder(ctx context.Context) (late []pending, err error) {
	app, floor := w.db.window.appender(ctx)
	head, inOrder := app.(storage.GetRef), encodedBytes(w.series) <= transactionBytes
	var leftOut []int
	for i, s := range w.series {
		due := w.due(s.Samples)
		for _, sample := range s.Samples[len(due):] {
			w.refuse(i, sample.T, tooNew)
		}
		if s.Samples = due; len(due) == 0 || !inOrder {
			continue
		}
		// Trying would make the series, though its samples may all be in blocks.
		if inOrder = due[0].T > w.db.doubtful.Load() && due[0].T >= floor; !inOrder {
			continue
		}
		ref, _ := head.GetRef(s.Labels, s.Labels.Hash())
		isNew := ref == 0 && w.limited
		if isNew && !w.admit(pending{s, i}, floor) {
			leftOut = append(leftOut, i)
			continue
		}
		for j := 0; inOrder && j < len(due); j++ {
			ref, err = app.Append(ref, s.Labels, 0, due[j].T, due[j].F, nil, due[j].H, storage.AOptions{RejectOutOfOrder: true})
			inOrder = err == nil
		}
		if isNew {
			w.made(s.Labels)
		}
	}
	if inOrder && !mixesKinds(w.series) {
		return nil, w.db.logs.commit(app)
	}
	for i, s := range w.series {
		if _, out := slices.BinarySearch(leftOut, i); !out {
			if s.Samples = w.due(s.Samples); len(s.Samples) > 0 {
				late = append(late, pending{s, i})
			}
		}
	}
	if !inOrder {
		return late, w.db.logs.rollBack(app)
	}
	if err := w.secure(seriesIn(late)); err != nil {
		return nil, errors.Join(err, w.db.logs.rollBack(app))
	}
	return nil, w.db.logs.commit(app)
}

func seriesIn(some []pending) []rawclient.Series {
	series := make([]rawclient.Series, len(some))
	for i, p := range some {
		series[i] = rawclient.Series{Labels: p.Labels, Samples: p.Samples}
	}
	return series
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
	_, inOrderFrom := w.db.window.advance()
	for i, h := range held {
		p := places[i]
		if h.After > span.To {
			h.After = max(inOrderFrom, 0) // An empty head takes anything in order.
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
	if !slices.ContainsFunc(late, func(p pending) bool { return len(p.Samples) > 0 }) {
		return nil
	}
	w.db.lateWrites.RLock()
	defer w.db.lateWrites.RUnlock()
	if _, full, _ := w.db.lateSamples.state(); full && w.limited {
		return errLateFull
	}
	app, floor := w.db.window.appender(ctx)
	// Repeats are gone by now, so they need no room.
	for i, p := range late {
		if ref, _ := app.(storage.GetRef).GetRef(p.Labels, p.Labels.Hash()); ref == 0 && w.limited && len(p.Samples) > 0 && !w.admit(p, floor) {
			late[i].Samples = nil
			w.db.stripes[w.db.stripeOf(p.Labels)].forget(p.Labels.Hash())
		}
	}
	if err := w.secure(seriesIn(late)); err != nil {
		return errors.Join(err, w.db.logs.rollBack(app))
	}
	end := w.db.snapshots.announce(newLateWrite(late))
	defer func() {
		if w.db.logs.failure() == nil { // Otherwise it may be stored in part, and stays hidden until the database is opened again.
			end()
		}
	}()
	var runs []lateRun
	var bytes int
	for _, p := range late {
		each := encodedEach(p.Samples)
		for some := range slices.Chunk(p.Samples, max(transactionBytes/each, 1)) {
			if bytes += each * len(some); bytes > transactionBytes {
				if err := w.commit(app, runs); err != nil {
					return err
				}
				app, floor = w.db.window.appender(ctx)
				runs, bytes = nil, each*len(some)
			}
			p.Samples = some
			run, err := w.addSeries(app, floor, p)
			if err != nil {
				return errors.Join(fmt.Errorf("series %s: %w", p.Labels, err), w.db.logs.rollBack(app))
			}
			if len(run.samples) > 0 {
				runs = append(runs, run)
			}
		}
	}
	return w.commit(app, runs)
}

// commit ends a transaction that has some runs of late samples.
func (w *write) commit(app storage.AppenderV2, runs []lateRun) error {
	for _, run := range runs {
		w.db.late.Add(int64(len(run.samples)))
	}
	w.db.snapshots.hideFromOpen(runs)
	if w.db.lateSamples.add(runs); slices.ContainsFunc(runs, mayBePadded) {
		w.db.padding.Lock()
		defer w.db.padding.Unlock()
	}
	return w.db.logs.commit(app)
}

// addSeries appends samples that the store lacks, and returns the first ones, which are out of order.
func (w *write) addSeries(app storage.AppenderV2, floor int64, p pending) (run lateRun, _ error) {
	if run.series, _ = app.(storage.GetRef).GetRef(p.Labels, p.Labels.Hash()); run.series == 0 && p.Samples[len(p.Samples)-1].T < floor {
		defer func() {
			ref, _ := app.(storage.GetRef).GetRef(p.Labels, p.Labels.Hash())
			w.db.census.mark(chunks.HeadSeriesRef(ref), p.Labels)
		}()
	}
	for i, sample := range p.Samples {
		add := func(options storage.AOptions) error {
			ref, err := app.Append(run.series, p.Labels, 0, sample.T, sample.F, nil, sample.H, options)
			run.series = cmp.Or(ref, run.series)
			return err
		}
		if sample.T >= floor && add(storage.AOptions{RejectOutOfOrder: true}) == nil {
			continue
		}
		run.labels, run.samples = p.Labels, p.Samples[:i+1]
		if err := add(storage.AOptions{}); errors.Is(err, storage.ErrTooOldSample) {
			w.refuse(p.index, sample.T, tooOld)
		} else if err != nil {
			return run, err
		}
	}
	return run, nil
}

func (w *write) refuse(series int, t int64, cause string) {
	if last := len(w.refusals) - 1; last >= 0 && w.refusals[last].Series == series && w.refusals[last].Cause == cause {
		w.refusals[last].Times = append(w.refusals[last].Times, t)
		return
	}
	w.refusals = append(w.refusals, rawclient.Refusal{Series: series, Times: []int64{t}, Cause: cause})
}
