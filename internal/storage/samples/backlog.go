package samples

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A sender that works through a backlog is live, though its newest sample may be hours old. The times of its samples cannot
// tell it from one that ended then. When they arrive can.

// sustained is how long old samples must keep coming, in milliseconds. A quick load of history says nothing of who is live.
const sustained = 10_000

// Advance is how the newest sample of some series has moved, by the clock.
type Advance struct {
	newest int64
	// since and last are when it began to move, and when it last did. They are 0 until a write has moved it.
	since, last int64
}

// Note takes in the newest sample of a series. Now is 0 for one that no write has just brought.
func (a *Advance) Note(newest, now int64) {
	if newest <= a.newest {
		return
	}
	if now != 0 {
		a.moved(newest, now)
	}
	a.newest = newest
}

// Newest returns the time of that sample.
func (a *Advance) Newest() int64 { return a.newest }

func (a *Advance) moved(to, now int64) {
	if now-a.last > Silence {
		a.since = now
	}
	a.newest, a.last = to, now
}

// follow takes in a series that a write has moved on. If one of a sender's queues is late, its series trail the family's others.
//
// They also do if one queue catches up in a leap, as it does through another agent whose samples are then fetched.
func (f *family) follow(t *tail, now int64) {
	t.trails = !t.stale && t.newest <= f.advance.newest-Silence
	leaps := t.newest >= f.advance.newest+Silence && t.newest > now-Silence
	switch {
	case t.trails:
		f.trailing.moved(t.newest, now)
	case leaps && f.advance.LiveUntil() >= now && f.trailing.LiveUntil() < now:
		f.trailing, f.leftAt = f.advance, f.advance.newest
	}
}

// awaits reports whether a series is in a queue that is still sending old samples. One that the queue has left behind has ended.
func (f *family) awaits(t tail) bool {
	trails := t.trails || !t.stale && t.newest <= f.leftAt
	return trails && f.trailing.LiveUntil() != 0 && t.newest > f.trailing.newest-Silence
}

// LiveUntil returns until when series with a backlog count as live, or 0 if they have none.
func (a *Advance) LiveUntil() int64 {
	if a.last-a.since < sustained || a.last-a.newest <= Patience {
		return 0
	}
	return a.last + Silence - 1
}

// backlog returns the times at which the family is still overdue, though PromQL no longer sees its series.
func (f *family) backlog() pane.Spans {
	if len(f.overdue) == 0 || f.overdue.Hull().To < f.advance.newest {
		return nil
	}
	return pane.Set(pane.Span{From: f.overdue.Hull().To + 1, To: f.advance.LiveUntil()})
}

// Backlog is a queue of old samples that a source may be working through.
type Backlog struct {
	// Newest is about how far it has come, and Until the last moment at which that shows its series to be live.
	Newest, Until int64
	Metrics       pane.Metrics
}

// BacklogsOf returns those that some progress has at now. The progress may be nil.
func BacklogsOf(p *pane.Progress, now int64) (all []Backlog) {
	if p == nil {
		return nil
	}
	for _, lag := range p.Lags {
		if span := lag.Spans.Hull(); lag.Backlog && span.To >= now {
			all = append(all, Backlog{Newest: span.From - Silence, Until: span.To, Metrics: lag.Metrics})
		}
	}
	return all
}

// WithBacklogs returns a source's progress, which may be nil, with backlogs whose series are unknown.
func WithBacklogs(name plan.Source, p *pane.Progress, backlogs []Backlog) *pane.Progress {
	with := &pane.Progress{Source: string(name), Labels: pane.LabelValues{Open: true}}
	if p != nil {
		with.Lags = slices.Clone(p.Lags)
	}
	for _, b := range backlogs {
		spans := pane.Set(pane.Span{From: b.Newest + Silence, To: b.Until})
		with.Lags = append(with.Lags, pane.Lag{Spans: spans, Metrics: b.Metrics, Backlog: true, Partial: true})
	}
	return with
}

// Await takes the series that end where a backlog of their source has come to be in it. It is for tails that saw no sample arrive.
func (t *Tails) Await(backlogs map[plan.Source][]Backlog) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ofFamily := make([][]Backlog, len(t.families))
	for name, s := range t.sources {
		for key, i := range s.families {
			ofFamily[i] = slices.DeleteFunc(slices.Clone(backlogs[name]), func(b Backlog) bool { return !b.Metrics.Meets(pane.Metrics{key.metric}) })
		}
	}
	for _, tail := range t.byHash {
		f := &t.families[tail.family]
		for _, b := range ofFamily[tail.family] {
			if !tail.stale && b.Newest-Silence < tail.newest && tail.newest < b.Newest+Silence {
				f.await(pane.Span{From: tail.newest + Silence, To: b.Until})
			}
		}
	}
}

// await adds the times at which a series is in a backlog. Queues that are far apart stay so, since BacklogsOf must find each again.
func (f *family) await(span pane.Span) {
	at := slices.IndexFunc(f.awaited, func(other pane.Span) bool { return span.From/Patience == other.From/Patience })
	if at < 0 {
		f.awaited = append(f.awaited, span)
		return
	}
	f.awaited[at] = hull(f.awaited[at], span)
}

// Newest returns the time of the newest sample behind some progress that was read from the raw store.
func Newest(p pane.Progress) (newest int64) {
	for _, lag := range p.Lags {
		if !lag.Backlog && len(lag.Spans) > 0 {
			newest = max(newest, lag.Spans.Hull().To-Silence+1)
		}
	}
	return newest
}
