package evaluate

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Followed is a store whose changes the caller follows, so that Panes can keep memos of it.
// A read must see all that Edition has. It may see more, if that is touched in a later edition.
type Followed struct {
	storage.Queryable
	Edition samples.Edition
}

// gistHeaderBytes is an entry of pasts.gists, in a slice that has grown.
const gistHeaderBytes = 32

// memoUse is a task's use of a memo. The task then scans only the memo's fresh times.
type memoUse struct {
	*memo
	name string
	// excerpts is at the next active series, and needs are what the task needs of it.
	excerpts samples.Excerpts
	needs    samples.Needs
	run      samples.Run
	// met counts the active series so far.
	met int
	// placed is the past of the next series, or nil. A sheet sets it in place of excerpts.
	placed *past
	// stale is set once the fresh samples have shown that the memo does not hold.
	stale bool
}

// recording is a task's making of a memo. Its feeds get only the series that have ended, and none if it is for a join.
type recording struct {
	memo
	// activeList and endedList become the excerpts of the memo's two lists.
	activeList, endedList samples.ExcerptWriter
	room                  int64
}

// suitsMemo reports whether a task has a longer window and a few times. The memo of a join lists even the series that
// have ended, which is worth its memory only if each pane would otherwise read all the samples.
func (t *task) suitsMemo() bool {
	p := t.pipeline
	if p == nil || p.kernel == nil || t.window <= memoWindow || t.watch || t.panes().To-t.panes().From > memoAhead/2 {
		return false
	}
	// Calls seldom have the same partitions twice, and a recording cannot leap over the others.
	if slices.ContainsFunc(t.feeds, func(f *feed) bool { return f.job.summary.Key.Partition != 0 }) {
		return false
	}
	if t.joins() && p.inner == nil && p.coreNeed() != samples.NeedSamples {
		return false
	}
	return (p.kernel.need != samples.NeedSamples || p.kernel.condense != nil) &&
		!slices.ContainsFunc(t.feeds, func(f *feed) bool { return len(f.job.input.leaves[f.leaf].within) > 0 })
}

// joins reports whether any of the task's values go on to the Prometheus engine, so that no panes can stand for its series.
func (t *task) joins() bool {
	return slices.ContainsFunc(t.feeds, func(f *feed) bool { return f.job.input.rest != "" })
}

func (t *task) panes() pane.Span { return pane.Span{From: t.times[0], To: t.times[len(t.times)-1]} }

// attachMemos gives a memo to each task that has one, or is due one.
func (c *call) attachMemos(ctx context.Context, querier storage.Querier, edition samples.Edition) {
	var due []*task
	for _, t := range c.tasks {
		if t.suitsMemo() {
			name := nameOf(t, c.sources)
			if m, worthMaking := c.memos.find(name, edition, t.panes(), pane.MetricsOf(t.feeds[0].job.summary.Metrics...)); m != nil {
				t.use(name, m)
			} else if worthMaking {
				due = append(due, t)
			}
		}
	}
	for i, m := range c.record(ctx, querier, due) {
		name := nameOf(due[i], c.sources)
		if ctx.Err() == nil {
			c.memos.keep(name, edition, m)
		}
		if m != nil {
			due[i].use(name, m)
		}
	}
}

func (t *task) use(name string, m *memo) {
	t.memoUse = &memoUse{memo: m, name: name, excerpts: m.active.Excerpts, needs: t.addWindows(samples.NoNeeds(nil))}
	t.memoUse.excerpts.Next()
	t.aim(m.fresh, pane.Span{To: -1})
}

// record makes a memo for each task in one reading of the store. It gives nil for one that fails or is too large.
func (c *call) record(ctx context.Context, querier storage.Querier, tasks []*task) []*memo {
	if len(tasks) == 0 {
		return nil
	}
	// The call's own jobs hold nothing yet, so the recording has its whole share.
	defer func(used int64) { c.account.used = used }(c.account.used)
	maker := &call{Evaluator: c.Evaluator, sources: c.sources, account: c.account}
	recorders := make([]*task, len(tasks))
	for i, t := range tasks {
		recorders[i] = maker.addRecorder(t)
	}
	maker.scan(ctx, querier)
	for _, j := range maker.jobs {
		maker.finish(ctx, j)
	}
	c.sawTyped = c.sawTyped || maker.sawTyped
	memos := make([]*memo, len(tasks))
	for i, t := range recorders {
		if t != nil && !maker.sawTyped {
			memos[i] = t.recording.finish(t.feeds)
		}
	}
	return memos
}

// addRecorder adds the jobs and the task that make a memo for t.
func (c *call) addRecorder(t *task) *task {
	panes := pane.Span{From: t.times[0] - memoBehind, To: t.times[0] + memoAhead}
	recorder := c.recorderOf(t, panes)
	if recorder == nil {
		return nil
	}
	c.tasks = append(c.tasks, recorder)
	windows, core := recorder.windows, recorder.core
	list := samples.ExcerptWriter{Edge: pane.Span{From: windows.From, To: core.From - 1}, Core: core, Need: t.pipeline.kernel.need &^ samples.NeedSamples}
	recorder.recording = &recording{
		memo: memo{
			panes: recorder.panes(),
			past:  pane.Span{From: recorder.span.From, To: core.To},
			fresh: pane.Span{From: core.To + 1, To: windows.To},
			joins: t.joins(),
		},
		activeList: list, endedList: list, room: min(c.memos.limit.Load(), MemoBytes),
	}
	return recorder
}

// recorderOf returns a task like t for other panes, with jobs of its own, or nil if there is none.
func (c *call) recorderOf(t *task, panes pane.Span) *task {
	if t.joins() {
		// The job has no times, so it only tells whether the recording has failed.
		j := &job{summary: t.feeds[0].job.summary, input: t.feeds[0].job.input, account: c.account}
		recorder := newTask(t.selector, t.pipeline, []int64{panes.From, panes.To})
		recorder.feeds = []*feed{{job: j}}
		return recorder
	}
	defer func(others []*task) { c.tasks = others }(c.tasks)
	c.tasks = nil
	failed := false
	for _, f := range t.feeds {
		j := &job{summary: f.job.summary, account: c.account}
		j.err = c.start(j, pull.Want{Key: j.summary.Key, Span: panes})
		c.jobs, failed = append(c.jobs, j), failed || j.err != nil
	}
	if failed || len(c.tasks) != 1 { // feeds on two grids can share a pane, but not a memo
		return nil
	}
	return c.tasks[0]
}

// take notes a series, and reports whether it is for the recorder's feeds.
func (r *recording) take(key samples.Key, run *samples.Run, t *task, w *window) (feed bool) {
	fresh := run.Within(r.fresh)
	ended := fresh.Span().Empty()
	if ended {
		r.endedKeys = append(r.endedKeys, hashOf(key))
	}
	switch {
	case !ended:
		r.active.add(&r.activeList, key, run, t.pipeline, w)
	case r.joins:
		r.idle.add(&r.endedList, key, run, t.pipeline, w)
	}
	if r.activeList.Bytes()+r.endedList.Bytes()+r.bytes() > r.room {
		t.fail(errUnwanted)
	}
	return ended && !r.joins
}

// add notes the gist of a series, and has list note its excerpt.
func (l *pasts) add(list *samples.ExcerptWriter, key samples.Key, run *samples.Run, p *pipeline, w *window) {
	var g gist
	w.run, w.outlines, w.parameters = run, nil, p.parameters
	w.lo, w.hi = search(run.T, list.Core.From), search(run.T, list.Core.To+1)
	switch {
	case w.hi-w.lo > 1 && !run.Wild && p.coreNeed() == samples.NeedSamples:
		g = p.kernel.condense(w)
	case len(run.T) == 0 && run.Wild && p.extrapolation.counter:
		run, g = thinHistograms(run, list.Core)
	}
	list.Add(key, run)
	if g != nil {
		l.gists, l.gistBytes = append(l.gists, placedGist{l.series, g}), l.gistBytes+gistHeaderBytes+g.bytes()
	}
	l.series++
}

func hashOf(key samples.Key) uint32 { return uint32(xxhash.Sum64(key) >> 32) }

// hasEnded reports whether a series may be one of those that had no fresh sample.
func (m *memo) hasEnded(key samples.Key) bool {
	_, found := slices.BinarySearch(m.endedKeys, hashOf(key))
	return found
}

func (r *recording) finish(feeds []*feed) *memo {
	m := r.memo
	for _, f := range feeds {
		if f.job.err != nil {
			return nil
		}
		if !m.joins {
			m.ended = append(m.ended, f.job.block)
		}
	}
	m.endedKeys, m.active.Excerpts, m.idle.Excerpts = slices.Clone(m.endedKeys), r.activeList.Finish(), r.endedList.Finish()
	slices.Sort(m.endedKeys)
	return &m
}

// join returns the fresh samples of a series after its past, or nil if there is nothing to evaluate.
func (r *memoUse) join(key samples.Key, read *samples.Run) (_ *samples.Run, g gist) {
	fresh := read.Within(r.fresh)
	if r.stale || fresh.Span().Empty() {
		return nil, nil
	}
	switch {
	case r.placed != nil:
		g = r.active.gist(int(r.placed.number))
		r.active.ReadAt(r.placed.place, &r.run, r.needs)
		r.stale = fresh.Wild && !r.run.Wild // outlines will no longer do
	case bytes.Equal(key, r.excerpts.Key()):
		g, r.met = r.active.gist(r.met), r.met+1
		r.excerpts.Read(&r.run, r.needs)
		r.excerpts.Next()
		r.stale = fresh.Wild && !r.run.Wild
	default: // it is new, unless it has come back
		r.run.Reset()
		r.stale = r.hasEnded(key)
	}
	if r.stale {
		return nil, nil
	}
	run := &r.run
	run.T, run.V, run.Others = append(run.T, fresh.T...), append(run.V, fresh.V...), append(run.Others, fresh.Others...)
	run.Wild = run.Wild || fresh.Wild
	if run.Wild {
		setHints(run)
	}
	return run, g
}

// addIdleSeries hands a join the series that have ended, which its scan has not met.
func (r *scanner) addIdleSeries(ctx context.Context, t *task) {
	list := t.memoUse.idle
	list.Next()
	for n := 0; len(list.Key()) > 0 && t.wanted(); n++ {
		r.moveTo(list.Key())
		list.Read(&t.memoUse.run, t.memoUse.needs)
		if t.memoUse.run.Wild {
			setHints(&t.memoUse.run)
		}
		t.evaluate(&r.series, &r.machine, &t.memoUse.run, list.gist(n))
		r.enforceBudget(ctx)
		r.account.yield()
		list.Next()
	}
}

// finishMemo adds the ended series to a task's jobs, or has the call start again if its memo did not hold.
func (c *call) finishMemo(t *task) {
	r := t.memoUse
	if r == nil || !t.wanted() {
		return
	}
	// Each active series still has its fresh samples, so the scan has met them all.
	if r.stale || len(r.excerpts.Key()) > 0 {
		c.memos.drop(r.name, r.memo)
		c.misled = true
		return
	}
	for i, ended := range r.ended {
		if j := t.feeds[i].job; j.err == nil {
			if err := j.build().Merge(ended.Slice(t.panes())); err != nil {
				j.fail(err)
			}
			j.meter()
		}
	}
}
