package samplelog

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// An agent that has not said what it owes may owe these:
//
//   - In a source that it is known to have written, all of the gap's times but those of fresh samples.
//   - In a source that nobody is known to have written before the loss, all of the gap's times.
//
// Once it is taken to be down, it gets nothing in the sources that are known only under other agents. Senders keep their
// samples in order, and all have a backlog after an outage, so one dead agent would otherwise stop the whole fleet's writes.
//
// After a blind restore any agent, known or not, may owe any source. An admin is at work then, so all backlogs wait for their word.

const (
	// A fresh sample is at most freshFor behind its source's clock, and clockSlack ahead of it.
	freshFor, clockSlack = time.Minute, 5 * time.Second
	// maxAheadSources bounds doubt.ahead.
	maxAheadSources = 1 << 16
)

// doubt says which samples a gap may have taken, where no agent has said. It is safe for concurrent use.
type doubt struct {
	gap objectlog.Gap
	// replacedSources has the hashes of the sources that a restore has found in the store that it replaced.
	replacedSources map[uint32]bool
	// hasReplaced says that it could read that store.
	hasReplaced bool

	mu sync.Mutex
	// ahead covers the times of the samples that were refused while they lay in the future, by the hash of their source.
	// Their senders repeat them until they no longer do, and they must not then pass for fresh.
	// It also covers the future samples that a replaced store or an aggregator shows to be lost.
	ahead map[uint32]pane.Span
	// isChanged says that the roster has yet to take a change of ahead.
	isChanged bool
}

func newDoubt(gap objectlog.Gap, stored objectlog.Roster) *doubt {
	d := &doubt{gap: gap, hasReplaced: stored.HasReplaced, replacedSources: map[uint32]bool{}, ahead: map[uint32]pane.Span{}}
	for hash, times := range stored.Ahead {
		d.ahead[hash] = pane.Span{From: times[0], To: times[1]}
	}
	if !stored.HasReplaced {
		return d
	}
	for _, hashes := range stored.Wrote {
		for _, hash := range hashes {
			d.replacedSources[hash] = true
		}
	}
	return d
}

// isBlindRestore reports whether an admin has put the store in the place of one that could not say who wrote what.
func (d *doubt) isBlindRestore() bool {
	return (d.gap.Cause == objectlog.Restored || d.gap.Cause == objectlog.Replaced) && !d.hasReplaced
}

// allTimes returns the times of the samples that the gap may have taken.
func (d *doubt) allTimes() pane.Spans {
	return pane.Set(storableTimes.Intersect(pane.Span{From: d.gap.From, To: d.gap.To}))
}

// isNew reports whether the log may have lost a source altogether, and no agent has shown it to be its own since.
func (d *doubt) isNew(name plan.Source, row *source) bool {
	if d.gap.From != math.MinInt64 { // The loss of a block leaves the table of sources whole.
		return false
	}
	isKnown := row != nil && len(row.history) > 0 && (row.first.Time <= d.gap.Written || row.mended.samples > 0)
	return !isKnown && !d.replacedSources[header.HashSource(name)]
}

// allButFresh returns allTimes without those of a source's fresh samples.
func (d *doubt) allButFresh(name plan.Source, row *source) pane.Spans {
	fresh := pane.Set(d.freshTimes(row))
	d.mu.Lock()
	defer d.mu.Unlock()
	if refused, found := d.ahead[header.HashSource(name)]; found {
		fresh = fresh.Subtract(pane.Set(refused))
	}
	return d.allTimes().Subtract(fresh)
}

// freshTimes returns those that a source's clock has lately shown, since the loss was found.
func (d *doubt) freshTimes(row *source) pane.Span {
	now, lead := time.Now(), d.clockLead(row)
	return pane.Span{From: max(d.gap.Written, now.Add(-freshFor).UnixMilli()) + lead, To: now.Add(clockSlack).UnixMilli() + lead}
}

// clockLead returns how many milliseconds a source's clock was ahead in its last samples before the loss, or 0.
func (d *doubt) clockLead(row *source) int64 {
	if row == nil {
		return 0
	}
	for _, e := range slices.Backward(row.history) {
		if e.last.Time <= d.gap.Written && len(e.written) > 0 {
			return max(e.written.Times().Hull().To-e.last.Time, 0)
		}
	}
	return 0
}

// noteRefused remembers the times of those of a source's refused samples that lie in the future.
func (d *doubt) noteRefused(name plan.Source, row *source, refused []keptSeries) {
	future, hash := d.freshTimes(row).To+1, header.HashSource(name)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, k := range refused {
		first, _ := series.Find(k.samples, future)
		if first == len(k.samples) {
			continue
		}
		d.addAhead(hash, pane.Span{From: k.samples[first].T, To: k.samples[len(k.samples)-1].T})
	}
}

// noteNewest takes in the time of the newest sample that a source had before the loss.
func (d *doubt) noteNewest(hash uint32, newest int64) {
	if newest < d.gap.Written {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.addAhead(hash, pane.Span{From: d.gap.Written, To: newest})
}

// addAhead must be called with d.mu held.
func (d *doubt) addAhead(hash uint32, times pane.Span) {
	before, found := d.ahead[hash]
	switch {
	case found:
		d.ahead[hash] = pane.Set(before, times).Hull()
	case len(d.ahead) < maxAheadSources:
		d.ahead[hash] = times
	}
	d.isChanged = d.isChanged || d.ahead[hash] != before
}

// takeChange reports whether ahead has changed since the last call.
func (d *doubt) takeChange() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	isChanged := d.isChanged
	d.isChanged = false
	return isChanged
}

func (d *doubt) hasAhead() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.ahead) > 0
}

// storedAhead returns ahead as a roster stores it.
func (d *doubt) storedAhead() map[uint32][2]int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	stored := map[uint32][2]int64{}
	for hash, times := range d.ahead {
		stored[hash] = [2]int64{times.From, times.To}
	}
	return stored
}

// saveDoubts returns once every later owner will know the future samples that this one has refused.
func (l *Log) saveDoubts(ctx context.Context) error {
	hasAhead := false
	l.reviewGaps(func(r *roster) { hasAhead = hasAhead || r.doubt.hasAhead() })
	if !hasAhead {
		return nil
	}
	return l.objects.SaveGaps(ctx)
}
