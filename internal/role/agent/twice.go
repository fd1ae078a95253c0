package agent

import (
	"cmp"
	"context"
	"maps"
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
	for began := a.wall.now(); await.Sleep(ctx, twiceEvery); {
		// A walk may reach into the period before, or the one after.
		ended, next := a.wall.now(), a.twice.take()
		if last.longest+max(before.longest, next.longest) >= lateChunk {
			for source, times := range last.times {
				due[source] = coarsen(due[source].Union(times))
			}
		}
		before, last = last, next
		failed := false
		maps.DeleteFunc(due, func(source plan.Source, times pane.Spans) bool {
			if stalled, _ := a.troubles(); stalled != nil || failed {
				return false
			}
			err := a.sendTwice(ctx, source, times)
			if failed = err != nil; failed && ctx.Err() == nil {
				a.opts.Log.Warn("could not send late samples a second time, and will try again", "err", err)
			}
			return !failed
		})
		if len(due) == 0 {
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
				it = s.Iterator(it)
				n := 0
				for _, span := range times {
					for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; kind = it.Next() {
						if n++; n == lateChunk {
							runs.times[source], runs.longest = times, lateChunk
							return errEnough
						}
					}
				}
				return it.Err()
			})
		})
	}
	return runs
}

// sendTwice passes the writer by. The store has acknowledged these very samples, so they need no claim, and no marker.
func (a *Agent) sendTwice(ctx context.Context, source plan.Source, times pane.Spans) error {
	out := portions{most: resendBytes, take: func(series []rawclient.Series) (err error) {
		if series, err = (&resender{Agent: a}).spareMixed(ctx, series); err != nil || len(series) == 0 {
			return err
		}
		ctx, cancel := a.attempt(ctx, timeoutFor(countSamples(series)))
		defer cancel()
		if remote, ok := a.opts.Raw.(*rawclient.Remote); ok {
			_, err = remote.WriteChecked(ctx, series, rawclient.Encode(series))
		} else {
			_, err = a.opts.Raw.Write(ctx, series, nil)
		}
		return err
	}}
	for _, span := range times {
		err := a.local.use(func(store Samples) error {
			return scan(ctx, store, evaluate.Select(a.sourceLabels, []plan.Source{source}), wholeBlocks(span), func(s storage.Series) error {
				for _, safe := range sendable(s.Iterator(nil), span) {
					if _, err := out.add(s, safe); err != nil {
						return err
					}
				}
				return nil
			})
		})
		if err == nil {
			err = out.flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
