package evaluate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const (
	// SheetBytes is room for the sheets of about 7,000 series.
	SheetBytes = 8 << 20
	// sheetReach is how far before its last pane a task may read, and use a sheet. It covers the fresh times of a memo.
	sheetReach = memoBehind + memoAhead + 3*60_000
	// sheetSlack is how much of a sheet may be of no more use before it is cut off.
	sheetSlack = 60_000
)

// sheets are an evaluator's sheets. Losing any only costs time.
type sheets struct {
	limit, used atomic.Int64

	mu      sync.Mutex
	holders map[sheetName]*holder
}

type sheetName struct{ metric, sources string }

// holder has the sheet of a metric that is read again and again. The call that has borrowed it owns sheet, behind and needs.
type holder struct {
	name  sheetName
	sheet *sheet
	// behind is how far before newest a call has asked, as one does when samples come late.
	behind int64
	// needs has how far back each task reads.
	needs map[*selector]sheetNeed

	// These are guarded by sheets.mu. Newest is the time of the last pane that was asked for.
	borrowed      bool
	bytes, newest int64
	// strays counts the calls in a row that were for much older panes. Rest is how many more calls go without a sheet.
	strays, rest int
}

// sheetNeed is the first time that a task read for a pane.
type sheetNeed struct{ from, pane int64 }

// borrow returns nil if the panes should be read from the store. The first call for a name is, since it may be the only one.
func (s *sheets) borrow(name sheetName, panes pane.Span) *holder {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.holders[name]
	switch {
	case h == nil:
		s.free(func(h *holder) bool { return h.newest < panes.From-roundSpan })
		bytes := slotBytes + int64(len(name.sources))
		if s.used.Load()+bytes <= s.limit.Load() {
			s.holders[name] = &holder{name: name, needs: map[*selector]sheetNeed{}, bytes: bytes, newest: panes.To}
			s.used.Add(bytes)
		}
		return nil
	case h.borrowed:
		return nil
	case panes.From < h.newest-memoBehind && h.strays < maxStrays:
		h.strays++
		return nil
	case panes.From < h.newest-memoBehind:
		s.free(func(other *holder) bool { return other == h })
		return nil
	}
	h.strays, h.behind, h.newest = 0, max(h.behind, h.newest-panes.From), max(h.newest, panes.To)
	if h.rest > 0 {
		h.rest--
		return nil
	}
	h.borrowed = true
	return h
}

// giveBack ends a borrowing. A holder whose sheet is nil, or does not fit, rests.
func (s *sheets) giveBack(h *holder) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holders[h.name] != h {
		return
	}
	bare := slotBytes + int64(len(h.name.sources))
	bytes := bare
	if h.sheet != nil {
		bytes += h.sheet.size()
	}
	if h.sheet == nil || s.used.Load()+bytes-h.bytes > s.limit.Load() {
		h.sheet, h.rest, bytes = nil, maxRest, bare
	}
	s.used.Add(bytes - h.bytes)
	h.borrowed, h.bytes = false, bytes
}

// free needs mu.
func (s *sheets) free(doomed func(*holder) bool) {
	maps.DeleteFunc(s.holders, func(_ sheetName, h *holder) bool {
		if !doomed(h) {
			return false
		}
		s.used.Add(-h.bytes)
		return true
	})
}

// SetSheetBytes sets the cap on sheets, which only an evaluator of a samples.Store can use. It is 0 at first, and may be set at any time.
func (e *Evaluator) SetSheetBytes(bytes int64) {
	s := &e.sheets
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limit.Store(bytes)
	if s.used.Load() > bytes {
		s.free(func(*holder) bool { return true })
	}
}

// spanFor returns the times to hold for a scan, and for the tasks of other calls that are likely to come again.
func (h *holder) spanFor(scan *scan, newest int64) pane.Span {
	for _, t := range scan.tasks {
		need := sheetNeed{t.span.From - h.behind, newest}
		if t.memoUse != nil { // A memo allows for late samples by itself.
			need.from = t.span.From
		}
		if newest >= h.needs[t.selector].pane {
			h.needs[t.selector] = need
		}
	}
	span, held := scan.span, h.sheet.span
	if !held.Has(span.From) {
		return span
	}
	for _, need := range h.needs {
		if need.pane >= newest-roundSpan {
			span.From = min(span.From, need.from)
		}
	}
	if span.From < held.From+sheetSlack {
		span.From = held.From
	}
	return span
}

// suitsSheet reports whether a task has a few times, and reads only the minutes before them.
func (t *task) suitsSheet() bool {
	return t.name != "" && t.recording == nil && len(t.times) <= fewPanes && t.span.From >= t.feeds[0].job.times[0]-sheetReach &&
		t.panes().To-t.panes().From <= memoBehind &&
		!slices.ContainsFunc(t.feeds, func(f *feed) bool { return f.job.summary.Key.Partition != 0 })
}

// readSheets evaluates those of the call's tasks that it can from sheets, and returns the others.
func (r *scanner) readSheets(ctx context.Context, snapshot *samples.Snapshot) (others []*task) {
	if r.forgetful || r.plan.Generation == 0 || r.spill != nil || r.sources.all || r.sheets.limit.Load() == 0 {
		return r.tasks
	}
	var scans []*scan
	byName := map[string]*scan{}
	for _, t := range r.tasks {
		if !t.suitsSheet() {
			others = append(others, t)
			continue
		}
		s := byName[t.name]
		if s == nil {
			s = &scan{span: t.span}
			byName[t.name], scans = s, append(scans, s)
		}
		s.span, s.tasks = hull(s.span, t.span), append(s.tasks, t)
	}
	sources := r.sources.name()
	for _, s := range scans {
		if !r.readSheet(ctx, snapshot, s, sheetName{s.tasks[0].name, sources}) {
			others = append(others, s.tasks...)
		}
	}
	return others
}

// readSheet reports false if it has left the scan's tasks as they were.
func (r *scanner) readSheet(ctx context.Context, snapshot *samples.Snapshot, scan *scan, name sheetName) bool {
	times := scan.tasks[0].feeds[0].job.times
	panes := pane.Span{From: times[0], To: times[len(times)-1]}
	// A sheet holds what is stored, and replicas have to be merged.
	if snapshot.MayHaveCopies(replica.NearSpan(scan.span).From - 2*sheetReach) {
		return false
	}
	h := r.sheets.borrow(name, panes)
	if h == nil {
		return false
	}
	r.borrowed = append(r.borrowed, h)
	if h.sheet == nil {
		h.sheet = newSheet(h.name.metric)
	}
	sh, before := h.sheet, h.sheet.bytes
	r.begin(scan)
	room := r.sheets.limit.Load() - r.sheets.used.Load() - r.sheetGrowth + before
	lasting, stop := forLaterCalls(ctx)
	defer stop()
	err := guard.Run(func() error { return r.refresh(lasting, sh, snapshot, h.spanFor(scan, panes.To), room) })
	if err != nil { // Any cause but room comes up again in the scan.
		h.sheet = nil
		if lasting.Err() != nil {
			h.sheet = newSheet(h.name.metric)
		}
		return false
	}
	r.sheetGrowth += sh.bytes - before
	r.sawTyped = r.sawTyped || sh.typed
	for _, t := range scan.tasks {
		err := guarded(func() { r.takeSheet(ctx, sh, t) })
		if err != nil {
			t.fail(err)
		}
		r.finishTask(ctx, t, nil)
		r.enforceBudget(ctx)
	}
	return true
}
