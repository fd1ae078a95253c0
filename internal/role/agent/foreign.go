package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// foreign is a standard store, such as Cortex. It may split a request between machines, acknowledge before it syncs,
// and answer 2xx to a conflicting value that it does not keep.
type foreign struct {
	rawclient.Store
	sourceLabels plan.SourceLabels
	wall         wall
	own          *ownCopy
	ownership    *ownership
	twice        *twice
	rivals       *rivals
	types        *storedTypes

	// last is the last batch, if the store took all of it.
	last receipt
}

// canonicalize turns -0 into 0, as Cortex does on the way to its ingesters. Otherwise the agent's copy would
// differ from the store's, and the read-back would refuse the sample.
func (*foreign) canonicalize(series []rawclient.Series) {
	negative := func(s rawclient.Sample) bool { return s.F == 0 && math.Signbit(s.F) }
	for i, s := range series {
		if slices.ContainsFunc(s.Samples, negative) {
			series[i].Samples = slices.Clone(s.Samples)
			for j, sample := range s.Samples {
				if negative(sample) {
					series[i].Samples[j].F = 0
				}
			}
		}
	}
}

// reserve takes the turn that a batch is known to need. Any other failure than errNoTurn is left for send to report.
func (f *foreign) reserve(ctx context.Context, b *batch) error {
	if !f.isShared(b) || f.isChecked(ctx, b) {
		return nil
	}
	t := f.takeTurn(ctx, b, false)
	if errors.Is(t.err, errNoTurn) {
		return t.err
	}
	b.turn = t
	return nil
}

func (f *foreign) release(ctx context.Context, b *batch) {
	if b.turn != nil && b.turn.err == nil && !f.rivals.sending.inDoubt() {
		f.rivals.end(ctx, b.turn)
	}
	b.turn = nil
}

func (f *foreign) isShared(b *batch) bool {
	return len(b.series) > 0 && !f.ownership.claims.alone(b.sources)
}

func (f *foreign) takeTurn(ctx context.Context, b *batch, patient bool) *turn {
	return f.rivals.take(ctx, b.series, len(f.mayBeDense(b.series, f.lacking(b))) > 0, patient)
}

// send stores no marker, since one could arrive before its samples. It reads the store only if a conflict could be hiding there.
func (f *foreign) send(ctx context.Context, b *batch, markers []rawclient.Marker, _ plan.Position) (_ []rawclient.Marker, err error) {
	if b.again {
		b.overtaken = clusters(b.series)
	} else {
		// A marker's position, by which arrivals tells what was live, can be that far behind the clock.
		b.overtaken = b.overtaken.Union(f.own.overtaken(b, min(f.wall.now(), b.newest)-oldAge-markerLife))
	}
	f.rivals.sending.gate.MustEnter()
	defer f.rivals.sending.gate.Leave()
	t := b.turn
	if b.turn = nil; t == nil && !b.again && len(b.series) > 0 && f.ownership.claims.alone(b.sources) {
		f.rivals.listen(ctx)
	}
	checked := t == nil && f.isChecked(ctx, b)
	if t == nil && !checked && f.isShared(b) {
		t = f.takeTurn(ctx, b, true)
	}
	if t == nil {
		err = f.push(ctx, b, checked)
	} else {
		err = f.rivals.use(ctx, t, func(ctx context.Context) error {
			if remote, ok := f.Store.(*rawclient.Remote); ok {
				remote.Forget(b.series)
			}
			return f.push(ctx, b, false)
		})
	}
	if err == nil {
		f.twice.note(b, f.lateTimes(b))
	}
	return markers, err
}

// push has the store decide on a batch's samples. checked means that conflicts have been ruled out.
func (f *foreign) push(ctx context.Context, b *batch, checked bool) (err error) {
	series, unsafe := b.series, []rawclient.Refusal(nil)
	if b.again {
		ctx = rawclient.Again(ctx)
	} else {
		if err := f.types.list(ctx, series); err != nil {
			return err
		}
		lacking := f.lacking(b)
		dense, err := f.tooDenseInStore(ctx, series, f.mayBeDense(series, lacking))
		if err != nil {
			return err
		}
		if series, unsafe, err = f.types.screen(ctx, series, lacking); err != nil {
			return err
		}
		unsafe = append(unsafe, dense...)
	}
	series = without(series, unsafe)
	if remote, ok := f.Store.(*rawclient.Remote); ok && checked {
		b.refusals, err = remote.WriteChecked(ctx, series, b.body)
	} else {
		b.refusals, err = f.Write(ctx, series, nil)
	}
	b.refusals = append(b.refusals, unsafe...)
	if err != nil {
		f.rivals.sending.failed = time.Now()
	} else if !checked {
		err = f.readBack(ctx, b)
	}
	return err
}

// lacking returns the places in a batch of the series whose types the agent's copy could not tell.
func (f *foreign) lacking(b *batch) (places []int) {
	lacked := slices.Concat(b.partlyHeld, b.unchecked, f.partlyHeld(b.sources))
	slices.Sort(lacked)
	for i := 0; len(lacked) > 0 && i < len(b.series); i++ {
		if _, found := slices.BinarySearch(lacked, f.sourceLabels.Of(b.series[i].Labels)); found && !isEmpty(b.series[i]) {
			places = append(places, i)
		}
	}
	return places
}

// partlyHeld returns those of some sources whose last two days the agent's copy may not have.
func (f *foreign) partlyHeld(sources []plan.Source) []plan.Source {
	days := pane.Span{From: f.wall.now() - accepted, To: rawclient.EndOfTime}
	return slices.DeleteFunc(slices.Clone(sources), func(source plan.Source) bool {
		alone := f.ownership.claims.alone([]plan.Source{source})
		f.own.mu.Lock()
		defer f.own.mu.Unlock()
		return alone && f.own.holdings.has(source, days)
	})
}

// rejects leaves out a store that is failing or at its rate limit, where a marker may get through by luck.
func (*foreign) rejects(err error) bool {
	return wire.Is(err, wire.TooLarge) || errors.Is(err, rawclient.ErrAnswered) && !rawclient.Unavailable(err)
}

func (*foreign) fences() bool            { return false }
func (f *foreign) committed(b *batch)    { f.last = receiptFor(b) }
func (f *foreign) repeats(b *batch) bool { return f.last.covers(b) }

// exposure has looks a minute apart. Each is a read that the store fans out to all its nodes, and 40,000 agents make one each.
func (*foreign) exposure() exposure {
	return exposure{any: rawclient.SyncDelay, late: rawclient.LateSyncDelay, firstLook: 2 * time.Second, lookEvery: time.Minute}
}

// isChecked reports whether the check against the sample store has ruled out every conflict that reading a foreign
// raw store is meant to find. That leaves a second writer of the source, of which the controller tells an owner, if need be through the store.
// Live samples go by that. For old ones the controller is asked, which costs far less than a read of every replica.
func (f *foreign) isChecked(ctx context.Context, b *batch) bool {
	if b.again {
		return true // the store itself took these values once
	}
	if b.epochs == nil || len(b.unchecked) > 0 {
		return false
	}
	trusted := rawclient.Hull(b.series).From > f.wall.now()-oldAge && f.ownership.claims.alone(b.sources)
	if trusted && f.ownership.claims.asked(b.sources) {
		return true
	}
	owns, answered := f.ownership.of(ctx, b, b.epochs)
	return owns || trusted && !answered
}

// readBack finds the conflicts that the sample store could not have known. A foreign raw store need not
// report them: Cortex answers 200 to an old sample and keeps the first value.
//
// Old samples are read back even if the holdings are whole, because a second member may be writing their
// source. The store's client reads before it writes, so it misses a value that
// the other member stores in between.
//
// The same read shows which live samples came behind newer ones that the sample store lacks.
func (f *foreign) readBack(ctx context.Context, b *batch) error {
	var doubtful []rawclient.Series
	var places []int
	for i, series := range without(b.series, b.refusals) {
		if isEmpty(series) {
			continue
		}
		source := f.sourceLabels.Of(series.Labels)
		if _, unchecked := slices.BinarySearch(b.unchecked, source); unchecked || !f.ownership.claims.alone([]plan.Source{source}) || series.Samples[0].T <= f.wall.now()-oldAge {
			doubtful, places = append(doubtful, series), append(places, i)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	span := rawclient.Hull(doubtful)
	live := span.To > f.wall.now()-oldAge
	if live {
		span.To = rawclient.EndOfTime
	}
	held, err := rawclient.CompareAfar(ctx, f.Store, doubtful, span, live)
	for i, h := range held {
		if live && h.Newest > doubtful[i].Samples[0].T {
			b.overtaken = coarsen(b.overtaken.Union(clusters(doubtful[i : i+1])))
		}
		if len(h.Conflicts) > 0 {
			b.refusals = append(b.refusals, rawclient.Refusal{Series: places[i], Times: h.Conflicts, Cause: rawclient.Conflict})
		}
	}
	return err
}

// noteRefusals records the times of samples that the raw store refused, and so may show without holding them.
func (f *foreign) noteRefusals(refusals []rawclient.Refusal) {
	var spans []pane.Span
	for _, r := range refusals {
		if len(r.Times) > 0 {
			spans = append(spans, pane.Span{From: slices.Min(r.Times), To: slices.Max(r.Times)})
		}
	}
	if len(spans) > 0 {
		f.own.mu.Lock()
		defer f.own.mu.Unlock()
		f.own.holdings.distrust(pane.Set(spans...))
	}
}

// receipt stands for a batch that was stored whole and marked. A sender that got no answer in time, or a 503 while
// the batch was in doubt, sends it again. That must not double the load of a store that is already slow.
type receipt struct {
	digest [sha256.Size]byte
	at     time.Time
}

func receiptFor(b *batch) receipt {
	if len(b.refusals) > 0 {
		return receipt{}
	}
	return receipt{sha256.Sum256(b.body), time.Now()}
}

// covers reports whether b repeats the batch, and so soon that any loss of its samples is still looked for.
func (r receipt) covers(b *batch) bool {
	return time.Since(r.at) < rawclient.SyncDelay/2 && len(b.spans) == 0 && r.digest == sha256.Sum256(b.body)
}
