package ruler

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// A break is a time in which the store or one of its logs took no writes, or in which no engine could have known.
// Senders cannot be blamed for it, so the wait for their samples begins again when it ends.

// These stand for a log's number. wholeStore is for breaks of all logs, noEngine for those that nobody watched, and
// clockJump for those of jump.go. someLog is no key of Breaks, and asks for those of any log.
const wholeStore, noEngine, clockJump, someLog = -1, -2, -3, -4

const (
	// recovery is how long after a break or an outage senders may still be returning, and windows may still lack samples.
	recovery = 2 * time.Minute
	// mostFailures is how many short ones in a row do not page.
	mostFailures = 3
	// breaksKept covers the oldest time that an alert may have to judge, and the longest wait before it.
	breaksKept = restoreWithin + rulegroup.MaxPatience
)

// Breaks has the recent breaks by log, in the cluster's time. It is immutable.
type Breaks map[int]pane.Spans

// failuresOf returns the breaks in which a log is known to have taken no writes.
func (b Breaks) failuresOf(log int) (failures pane.Spans) {
	for own, spans := range b {
		if own == wholeStore || own >= 0 && (own == log || log == someLog) {
			failures = failures.Union(spans)
		}
	}
	return failures
}

// of returns the breaks in which a log may have taken no writes.
func (b Breaks) of(log int) pane.Spans { return b.failuresOf(log).Union(b.blind()) }

// pagedFor returns the breaks of a log for which a built-in alert stands: the long failures, many short ones in a row, and jumps.
func (b Breaks) pagedFor(log int) pane.Spans {
	paged, failures := b[clockJump], b.failuresOf(log)
	for first, i := 0, 0; i < len(failures); i++ {
		if i > 0 && failures[i].From-failures[i-1].To >= recovery.Milliseconds() {
			first = i
		}
		if i-first >= mostFailures {
			paged = paged.Union(failures[first : i+1])
		}
		if failures[i].To-failures[i].From >= (storeDownAfter + storeDownFor).Milliseconds() {
			paged = paged.Union(failures[i : i+1])
		}
	}
	return paged
}

// blind returns the breaks in which no engine could tell what the store had.
func (b Breaks) blind() pane.Spans { return b[noEngine].Union(b[clockJump]) }

// horizon returns the newest moment that a log has outlasted by a whole patience with no break. The wait for every sample
// that was due by then is over. Only a failure prolongs a wait twice, so an engine that keeps crashing still pages.
func (b Breaks) horizon(log int, now time.Time, patience time.Duration) time.Time {
	horizon := horizonOf(b.failuresOf(log), now, patience)
	for _, span := range b.blind() {
		horizon = earlier(horizon, horizonOf(pane.Spans{span}, now, patience))
	}
	return horizon
}

func horizonOf(breaks pane.Spans, now time.Time, patience time.Duration) time.Time {
	horizon := now.Add(-patience)
	for _, span := range slices.Backward(breaks) {
		if span.To > horizon.UnixMilli() {
			horizon = earlier(horizon, time.UnixMilli(span.From).Add(-patience))
		}
	}
	return horizon
}

// areRecent reports whether senders may still be returning from some break.
func (b Breaks) areRecent(now time.Time) bool {
	for _, spans := range b {
		if len(spans) > 0 && now.Sub(time.UnixMilli(spans.Hull().To)) < recovery {
			return true
		}
	}
	return false
}

// flappingSince returns when the store began to fail again and again before senders could catch up, or else the zero time.
func (b Breaks) flappingSince(now time.Time) time.Time {
	began := horizonOf(b[wholeStore], now, recovery).Add(recovery)
	failures := b[wholeStore].Intersect(pane.Spans{{From: began.UnixMilli(), To: now.UnixMilli()}})
	if len(failures) <= mostFailures || now.Sub(time.UnixMilli(failures.Hull().To)) >= resendEvery {
		return time.Time{}
	}
	return began
}

// knownBreaks has those that an engine has seen or heard of.
type knownBreaks struct {
	mu  sync.Mutex
	all Breaks
}

func (k *knownBreaks) current() Breaks {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.all
}

// note says that a break has lasted from some time until now. If that time is unknown, the break covers all that alerts can make up.
func (k *knownBreaks) note(log int, began, now time.Time) {
	if began.IsZero() {
		began = now.Add(-restoreWithin)
	}
	k.add(Breaks{log: {{From: earlier(began, now).UnixMilli(), To: now.UnixMilli()}}}, now)
}

// add takes in the parts of some breaks that are before a time.
func (k *knownBreaks) add(more Breaks, until time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	all := Breaks{}
	maps.Copy(all, k.all)
	for log, spans := range more {
		all[log] = all[log].Union(spans.Intersect(pane.Spans{{To: until.UnixMilli()}}))
	}
	k.all = all
}

// forget drops the breaks that ended long ago, and those that a clock dated while it was ahead.
func (k *knownBreaks) forget(now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	isIrrelevant := func(span pane.Span) bool {
		return span.To < now.Add(-breaksKept).UnixMilli() || span.To > now.Add(leastJump).UnixMilli()
	}
	all := Breaks{}
	for log, spans := range k.all {
		if kept := slices.DeleteFunc(slices.Clone(spans), isIrrelevant); len(kept) > 0 {
			all[log] = kept
		}
	}
	k.all = all
}
