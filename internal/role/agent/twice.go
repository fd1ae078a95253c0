package agent

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Every two hours a replica of Cortex walks its series to move their late samples to blocks. It drops a chunk of them that fills
// during that walk. So late samples that come quickly enough to fill one are sent a second time, after any walk has ended.
const (
	// twiceEvery is longer than a walk.
	twiceEvery = time.Minute
	// lateChunk is out_of_order_cap_max in deploy/cortex.
	lateChunk = 120
	// surelyLate is an age, with some margin, past which Cortex keeps a sample with the late ones even if its series has no newer.
	surelyLate = int64(50 * time.Minute / time.Millisecond)
	// movedAfter is how long it may take until each replica has moved a late sample to a block.
	movedAfter = 4 * time.Hour
	// longestDelay bounds how long further late samples put off a second sending that waits for that.
	longestDelay = 12 * time.Hour
)

// lateRuns is the late samples that the store has taken in one period of twiceEvery.
type lateRuns struct {
	times map[plan.Source]pane.Spans
	// longest is no less than any one series has had.
	longest int
}

// twice collects the present period's.
type twice struct {
	mu   sync.Mutex
	runs lateRuns
}

// note adds a batch's samples at the times that were late.
func (t *twice) note(b *batch, late pane.Spans) {
	if len(late) == 0 {
		return
	}
	longest := 0
	for _, series := range within(b.series, late.Hull()) {
		longest = max(longest, len(series.Samples))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.runs.longest += longest; t.runs.times == nil {
		t.runs.times = map[plan.Source]pane.Spans{}
	}
	for _, source := range b.sources {
		t.runs.times[source] = coarsen(t.runs.times[source].Union(late))
	}
}

func (t *twice) take() (runs lateRuns) {
	t.mu.Lock()
	defer t.mu.Unlock()
	runs, t.runs = t.runs, lateRuns{}
	return runs
}

// lateTimes covers the samples of a batch that the store keeps with its late ones.
func (f *foreign) lateTimes(b *batch) pane.Spans {
	now := f.wall.now()
	if b.again || rawclient.Hull(b.series).From > now-oldAge {
		return b.overtaken
	}
	return clusters(b.series).Intersect(pane.Set(pane.Span{To: now - surelyLate})).Union(b.overtaken).Union(f.own.overtaken(b, now-surelyLate))
}

func (a *Agent) runTwice(ctx context.Context) {
	var before lateRuns
	last, due := a.interruptedRuns(ctx), map[plan.Source]pane.Spans{}
	delayed := delayedRuns{}
	for began := a.wall.now(); await.Sleep(ctx, twiceEvery); {
		// A walk may reach into the period before, or the one after.
		ended, next := a.wall.now(), a.twice.take()
		if last.longest+max(before.longest, next.longest) >= lateChunk {
			for source, times := range last.times {
				due[source] = coarsen(due[source].Union(times))
			}
		}
		before, last = last, next
		if err := a.sendDue(ctx, due, delayed); err != nil && ctx.Err() == nil {
			a.opts.Log.Warn("could not send late samples a second time, and will try again", "err", err)
		}
		if len(due) == 0 && len(delayed) == 0 {
			a.mu.Lock()
			a.arrivals.Repeated = began
			a.mu.Unlock()
		}
		began = ended
	}
}

// interruptedRuns returns the late samples that the last run of the agent may have sent only once.
func (a *Agent) interruptedRuns(ctx context.Context) (runs lateRuns) {
	a.mu.Lock()
	a.arrivals.Repeated = cmp.Or(a.arrivals.Repeated, a.wall.now()-latePeriod)
	times := since(a.arrivals.Late, a.arrivals.Repeated)
	a.mu.Unlock()
	if len(times) == 0 {
		return runs
	}
	a.claims.mu.Lock()
	sources := a.claims.where(func(plan.Source, claim) bool { return true })
	a.claims.mu.Unlock()
	runs.times = map[plan.Source]pane.Spans{}
	hull := times.Hull()
	var it chunkenc.Iterator
	for _, source := range sources {
		_ = a.local.use(func(store Samples) error { // What a damaged copy lacks cannot be sent.
			return scan(ctx, store, evaluate.Select(a.sourceLabels, []plan.Source{source}), storage.SelectHints{Start: hull.From, End: hull.To}, func(s storage.Series) error {
				if it = s.Iterator(it); holds(it, times, lateChunk) {
					runs.times[source], runs.longest = times, lateChunk
					return errEnough
				}
				return it.Err()
			})
		})
	}
	return runs
}

// delayedRuns are the late samples whose second sending waits until the store has moved the first to blocks. Until then the two
// would overlap, and Cortex's own query API would cut a series short that has over rawclient.MostInBlock of them.
type delayedRuns map[plan.Source]delayedRun

type delayedRun struct {
	times pane.Spans
	// first and last are when some were added.
	first, last time.Time
}

// sendDue makes the second sendings whose time has come, and takes them off their lists.
func (a *Agent) sendDue(ctx context.Context, due map[plan.Source]pane.Spans, delayed delayedRuns) error {
	for source, times := range due {
		a.mu.Lock()
		unmoved := times.Union(since(a.arrivals.Late, a.wall.now()-movedAfter.Milliseconds())).Hull()
		a.mu.Unlock()
		spared, err := a.sendTwice(ctx, source, times, unmoved)
		if err != nil {
			return err
		}
		if run, now := delayed[source], time.Now(); spared {
			delayed[source] = delayedRun{coarsen(run.times.Union(times)), cmp.Or(run.first, now), now}
		}
		delete(due, source)
	}
	for source, run := range delayed {
		if time.Since(run.last) >= movedAfter || time.Since(run.first) >= longestDelay {
			if _, err := a.sendTwice(ctx, source, run.times, nothing); err != nil {
				return err
			}
			delete(delayed, source)
		}
	}
	return nil
}

// sendTwice passes the writer by. The store has acknowledged these very samples, so they need no claim, and no marker.
// A series with over rawclient.MostInBlock samples in the span unmoved is spared all but those that a read lacks.
func (a *Agent) sendTwice(ctx context.Context, source plan.Source, times pane.Spans, unmoved pane.Span) (spared bool, _ error) {
	if stalled, _ := a.troubles(); stalled != nil {
		return false, stalled
	}
	whole := portions{most: resendBytes, take: func(series []rawclient.Series) error { return a.repeat(ctx, series) }}
	lacked := portions{most: resendBytes, take: func(series []rawclient.Series) error { return a.repeatLacked(ctx, series) }}
	if !a.isQuick(ctx, source, times, (unmoved.To-unmoved.From)/rawclient.MostInBlock) {
		unmoved = nothing // which saves decoding all of it
	}
	var it chunkenc.Iterator
	for _, span := range times {
		err := a.local.use(func(store Samples) error {
			hints := wholeBlocks(pane.Set(span, unmoved).Hull())
			return scan(ctx, store, evaluate.Select(a.sourceLabels, []plan.Source{source}), hints, func(s storage.Series) error {
				if it = s.Iterator(it); !holds(it, pane.Set(span), 1) {
					return it.Err()
				}
				out := &whole
				if it = s.Iterator(it); holds(it, pane.Set(unmoved), rawclient.MostInBlock+1) {
					out, spared = &lacked, true
				}
				for _, safe := range sendable(s.Iterator(nil), span) {
					if _, err := out.add(s, safe); err != nil {
						return err
					}
				}
				return lacked.flush() // A selector for two series can match all their neighbours.
			})
		})
		if err == nil {
			err = whole.flush()
		}
		if err != nil {
			return false, err
		}
	}
	return spared, nil
}

// isQuick reports whether a series of a source has two samples at some times that are no further apart than a gap.
func (a *Agent) isQuick(ctx context.Context, source plan.Source, times pane.Spans, gap int64) (quick bool) {
	var it chunkenc.Iterator
	for i := 0; i < len(times) && gap > 0 && !quick; i++ {
		_ = a.local.use(func(store Samples) error { // The sending reports any damage.
			return scan(ctx, store, evaluate.Select(a.sourceLabels, []plan.Source{source}), storage.SelectHints{Start: times[i].From, End: times[i].To}, func(s storage.Series) error {
				it = s.Iterator(it)
				for last := int64(0); it.Next() != chunkenc.ValNone; last = it.AtT() {
					if quick = it.AtT()-last <= gap; quick {
						return errEnough
					}
				}
				return it.Err()
			})
		})
	}
	return quick
}

func (a *Agent) repeatLacked(ctx context.Context, series []rawclient.Series) error {
	reading, cancel := a.attempt(ctx, timeoutFor(countSamples(series)))
	defer cancel()
	held, err := rawclient.CompareAfar(reading, a.opts.Raw, series, rawclient.Hull(series), false)
	if err != nil {
		return err
	}
	for i, h := range held {
		series[i].Samples = h.Absent
	}
	return a.repeat(ctx, occupied(series))
}

func (a *Agent) repeat(ctx context.Context, series []rawclient.Series) (err error) {
	if series, err = (&resender{Agent: a}).spareMixed(ctx, series); err != nil || len(series) == 0 {
		return err
	}
	ctx, cancel := a.attempt(rawclient.Again(ctx), timeoutFor(countSamples(series)))
	defer cancel()
	if remote, ok := a.opts.Raw.(*rawclient.Remote); ok {
		_, err = remote.WriteChecked(ctx, series, rawclient.Encode(series))
	} else {
		_, err = a.opts.Raw.Write(ctx, series, nil)
	}
	return err
}

// holds reports whether a series has at least so many samples at some times.
func holds(it chunkenc.Iterator, times pane.Spans, least int) bool {
	for _, span := range times {
		for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; kind = it.Next() {
			if least--; least == 0 {
				return true
			}
		}
	}
	return false
}
