package agent

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// noticeAge is how far back an agent looks for notices. The controller repeats them far more often,
	// and the rest is for clocks that differ.
	noticeAge = int64(15 * time.Minute / time.Millisecond)
	// blankEvery is how often a blank notice is answered. Cortex forgets a series after two hours or more without a sample.
	blankEvery = time.Hour
)

// resender sends the raw store again, from the agent's own samples, the writes that it may have lost.
//
// It learns of a loss in two ways, from one read. The controller watches the store, and writes a notice: that covers an
// agent that was idle or paused, or whose markers survived on another machine. And a marker of its own may be missing:
// that covers a loss too short for the controller to see, or one at a time when no controller ran.
//
// It does not ask what the store still has. A sample that one replica of three has kept shows in some reads and not in others.
type resender struct {
	*Agent
	exposure exposure
	// confirmed has the notices for which the store has a receipt.
	confirmed map[noticeID]bool
	// mendedAt is when a marker of the agent's own was last found gone, and blankAt when it last answered a blank notice.
	mendedAt, blankAt time.Time
	// lookedAt is when it last read the markers of its former members.
	lookedAt time.Time
	// rest is what a resend has had to pass over.
	rest rest
	// stranger is the newest marker of a twin that has been acted on, and fallBehind is the writer's.
	stranger   plan.Position
	fallBehind func(unknown []rawclient.Marker, last plan.Position, intended pane.Spans) pane.Spans
}

type noticeID struct {
	ring int
	end  int64
}

func idOf(n rawclient.Notice) noticeID { return noticeID{n.Ring, n.Arrived.To} }

// run looks often after a start and after any trouble, when a notice is likeliest, and each later look waits twice as long.
func (r *resender) run(ctx context.Context) {
	first, pause := r.exposure.firstLook, r.exposure.lookEvery
	r.mu.Lock()
	if !r.shared && (r.sequence.published > 0 || len(r.arrivals.Former) > 0) {
		pause = first
	}
	r.mu.Unlock()
	for ; ; pause = min(2*pause, r.exposure.lookEvery) {
		mended, err := r.look(ctx)
		switch {
		case mended:
			pause = first // the machines of a ring come back one by one, each with a notice
		case err != nil && ctx.Err() == nil:
			r.opts.Log.Debug("could not check the raw store for lost writes", "err", err)
			if !r.shared && len(r.rest.series) == 0 {
				pause = min(pause, 4*first)
			}
		}
		// Agents that an outage has brought into step must not stay so.
		wait, began := pause-r.spread(pause/4), time.Now()
		if await.SleepUnless(ctx, wait, r.resumed) && time.Since(began) < wait {
			pause = first
			await.Sleep(ctx, r.spread(first))
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// look mends whatever the store is now known to have lost, and reports whether there was anything.
func (r *resender) look(ctx context.Context) (mended bool, err error) {
	if err := r.findSources(ctx); err != nil {
		return false, err
	}
	now, err := r.storeTime(ctx)
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	oldest := now - accepted
	r.arrivals.forget(plan.Position(oldest)) // the store may have expired those
	r.arrivals.Former = slices.DeleteFunc(r.arrivals.Former, func(f former) bool { return f.Left < oldest })
	expected, formers := slices.Clone(r.arrivals.Expected), slices.Clone(r.arrivals.Former)
	r.mu.Unlock()
	// The store has taken the agent's markers, so they tell its time better than a clock that may be far ahead.
	after := plan.Position(r.wall.now() - noticeAge)
	if len(expected) > 0 {
		after = min(after, expected[0]-plan.Position(noticeAge))
	}
	limited, cancel := r.attempt(ctx, attemptTimeout)
	defer cancel()
	held, notices, err := rawclient.ReadNotices(limited, r.opts.Raw, r.member, after)
	if err != nil {
		return false, err
	}
	if err := r.heedStrangers(limited, held); err != nil {
		return false, err
	}
	r.answerBlanks(ctx, notices)
	asked := slices.ContainsFunc(notices, rawclient.Notice.OnlyAsks)
	announced := slices.DeleteFunc(slices.Clone(notices), func(n rawclient.Notice) bool { return n.IsBlank() || n.OnlyAsks() })
	if notices, err = r.unconfirmed(limited, slices.DeleteFunc(notices, rawclient.Notice.IsBlank)); err != nil {
		return false, err
	}
	lost := map[int]pane.Spans{} // by ring, when the writes arrived
	for _, n := range notices {
		if !n.OnlyAsks() {
			lost[n.Ring] = lost[n.Ring].Union(pane.Set(r.byOwnClock(n)))
		}
	}
	missing := slices.IndexFunc(expected, func(p plan.Position) bool { return !rawclient.HasMarker(held, p) })
	if missing >= 0 {
		// After a crash the log brings back markers that a mended loss has taken.
		if len(lost) == 0 && !slices.ContainsFunc(announced, func(n rawclient.Notice) bool { return r.byOwnClock(n).Has(int64(expected[missing])) }) {
			defer r.report(ctx, expected[missing])()
		}
		err = r.addLostWith(limited, lost, r.member, expected[missing])
	}
	for i := 0; i < len(formers) && err == nil; i++ {
		err = r.checkFormer(limited, lost, formers[i], after)
	}
	if err != nil {
		return false, err
	}
	if r.lookedAt = time.Now(); len(lost) > 0 || slices.ContainsFunc(formers, func(f former) bool { return !f.Checked && f.Marker != 0 }) {
		// The store may have taken the samples of the batch under way, and lost them. They reach the agent's copy only when
		// that batch ends, and a request that waits its turn behind it shows that it has. Its marker stands for a former member's too.
		if err := r.mark(ctx, nil); err != nil {
			return false, err
		}
	}
	refused, err := r.mend(ctx, lost)
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	if len(expected) > 0 {
		settled := expected[len(expected)-1] - plan.Position(r.exposure.any.Milliseconds())
		if missing >= 0 {
			settled = expected[len(expected)-1] + 1 // the markers of what was just sent stand for them
		}
		r.arrivals.forget(settled)
	}
	for i := range r.arrivals.Former {
		r.arrivals.Former[i].Checked = true
	}
	r.mu.Unlock()
	if missing >= 0 {
		r.checkpointSoon() // so that the next process does not expect them either
	}
	for _, n := range notices {
		if err := r.sign(ctx, n, refused[n.Ring]); err != nil {
			return false, err
		}
	}
	if len(notices) == 0 {
		r.trustRestored(ctx, asked)
	}
	return len(lost) > 0 || len(notices) > 0, nil
}

// report tells the controller of a loss that it has not announced, so that reads wait while it is mended and other agents are asked.
// It keeps trying until the returned function is called. On a foreign store the controller sees every restart by itself.
func (r *resender) report(ctx context.Context, marker plan.Position) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var telling sync.WaitGroup
	telling.Go(func() {
		for ok := r.opts.Lost != nil && !r.opts.Foreign; ok; ok = await.Sleep(ctx, r.exposure.firstLook) {
			limited, cancel := context.WithTimeout(ctx, enrolTimeout)
			err := r.opts.Lost(limited, marker)
			if cancel(); err == nil {
				return
			}
		}
	})
	return func() {
		cancel()
		telling.Wait()
	}
}

// checkFormer adds what was lost with a former member's last marker, and notes whether that member has written on.
// It must do so while the store is whole, since a loss can take the later markers too.
func (r *resender) checkFormer(ctx context.Context, lost map[int]pane.Spans, f former, lately plan.Position) error {
	if f.Checked && f.Outgrown {
		return nil
	}
	from := f.Marker - 1
	if f.Checked && time.Since(r.lookedAt).Milliseconds() < noticeAge/2 { // the long read is seldom needed
		from = max(from, lately)
	}
	held, err := r.opts.Raw.Markers(ctx, f.Member, from)
	if err != nil {
		return err
	}
	if len(held) > 0 && held[len(held)-1].Position > f.Marker {
		r.mu.Lock()
		r.arrivals.Former[slices.Index(r.arrivals.Former, f)].Outgrown = true
		r.mu.Unlock()
		r.checkpointSoon()
	}
	if f.Checked || f.Marker == 0 || rawclient.HasMarker(held, f.Marker) {
		return nil
	}
	return r.addLostWith(ctx, lost, f.Member, f.Marker)
}

// byOwnClock returns a notice's span, which is by the controller's clock, and was given a short while ago by that clock.
func (r *resender) byOwnClock(n rawclient.Notice) pane.Span {
	skew := r.wall.now() - int64(n.Position)
	return pane.Span{From: n.Arrived.From + min(skew, 0), To: n.Arrived.To + max(skew, 0)}
}

// answerBlanks keeps the series of the agent's receipts in a store that may come to take no new one.
func (r *resender) answerBlanks(ctx context.Context, notices []rawclient.Notice) {
	if time.Since(r.blankAt) < blankEvery {
		return
	}
	ctx, cancel := r.attempt(ctx, attemptTimeout)
	defer cancel()
	for _, n := range notices {
		if n.IsBlank() {
			r.blankAt = time.Now()
			_ = n.Confirm(ctx, r.opts.Raw, r.member, rawclient.Whole) // the next hour's may do
		}
	}
}

// unconfirmed returns the notices that still call for work.
func (r *resender) unconfirmed(ctx context.Context, notices []rawclient.Notice) (open []rawclient.Notice, _ error) {
	if !slices.ContainsFunc(notices, func(n rawclient.Notice) bool { return !r.confirmed[idOf(n)] }) {
		return nil, nil
	}
	// A new loss may have taken the receipts for earlier ones, and what was sent before those receipts.
	clear(r.confirmed)
	for _, n := range notices {
		receipt, err := n.Confirmed(ctx, r.opts.Raw, r.member)
		if err != nil {
			return nil, err
		}
		if r.confirmed[idOf(n)] = receipt != 0; receipt == 0 {
			open = append(open, n)
		}
	}
	return open, nil
}

// addLostWith adds when the writes arrived that may have been lost with a member's marker: since the last one before it that is left.
func (r *resender) addLostWith(ctx context.Context, lost map[int]pane.Spans, member string, missing plan.Position) error {
	r.mendedAt = time.Now()
	r.mu.Lock()
	arrived := pane.Span{From: r.holdings.wanted().From, To: max(r.wall.now(), int64(r.sequence.issued))}
	r.mu.Unlock()
	for _, from := range []int64{int64(missing) - noticeAge, arrived.From} { // the long read is seldom needed
		markers, err := r.opts.Raw.Markers(ctx, member, plan.Position(from))
		if err != nil {
			return err
		}
		if i, _ := slices.BinarySearchFunc(markers, rawclient.Marker{Position: missing}, byPosition); i > 0 {
			arrived.From = int64(markers[i-1].Position) - r.exposure.any.Milliseconds()
			break
		}
	}
	ring := rawclient.RingOf(r.opts.Raw, member)
	lost[ring] = lost[ring].Union(pane.Set(arrived))
	return nil
}

// mend sends each ring the samples that arrived in its spans, and returns the rings that refused some for good.
func (r *resender) mend(ctx context.Context, lost map[int]pane.Spans) (refused map[int]bool, _ error) {
	if len(lost) == 0 {
		return nil, nil
	}
	// While the same losses wait for room in the store, only the series that lacked it are sent.
	starts := map[int]int64{}
	for ring, arrived := range lost {
		starts[ring] = arrived[0].From
	}
	only := r.rest
	if r.rest = (rest{starts: starts, refused: map[int]bool{}, series: map[uint64]bool{}}); only.covers(starts, r.confirmed) {
		r.rest.refused = only.refused
	} else {
		only = rest{}
	}
	r.rest.notices = maps.Clone(r.confirmed)
	shared := r.exposure.late > 0 && r.hasRivals(ctx, slices.Min(slices.Collect(maps.Values(starts))))
	for _, ring := range slices.Sorted(maps.Keys(lost)) {
		if err := r.resend(ctx, ring, lost[ring], shared, only.series); err != nil {
			r.rest = only
			return nil, err
		}
	}
	if len(r.rest.series) > 0 {
		r.opts.Log.Warn("the raw store has no room for some series that it may have lost, or too few replicas take their histograms; they will be sent once that changes", "series", len(r.rest.series))
		return nil, errNoRoom
	}
	return r.rest.refused, nil
}
