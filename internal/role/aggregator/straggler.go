package aggregator

import (
	"sync"
	"time"
)

// Every engine waits for the slowest agent of the slowest shard, once for each swath. So an agent that is far slower than the others
// of its merge is raced long before hedgeDelay has passed. A shard that is merely busy has no stragglers, since its agents are all slow.
// See journal/decisions/stragglers-are-raced.md.

const (
	// An agent straggles once nearly all others have answered, and it has taken stragglerFactor times what the slowest of them
	// took for as many sources, and at least stragglerWait. Against their mean, any agent that had to queue for a core would.
	stragglerFactor, stragglerWait = 4, 5 * time.Second
	// One in racedShare of a merge's contributors may be raced for that.
	racedShare = 16
	// stragglerMemory is how long an agent that was overdue, and lost its race, is raced at once.
	stragglerMemory = time.Minute
)

// stragglers picks those of one merge of history. If it is nil, no agent is one. It is safe for concurrent use.
type stragglers struct {
	mu sync.Mutex
	// most may be raced, and raced have been.
	most, raced int
	// answers counts those of agents, and slowest is the longest that one took for each source.
	answers int
	slowest time.Duration
}

func newStragglers(contributors int) *stragglers {
	return &stragglers{most: 1 + contributors/racedShare}
}

func (s *stragglers) noteAnswer(e entrant, took time.Duration) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers++
	s.slowest = max(s.slowest, took/time.Duration(e.sources))
}

// picks reports whether an agent that has been at work for some time is to be raced now. So many are at work, with it.
func (s *stragglers) picks(e entrant, waited time.Duration, atWork int) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isLeftBehind := atWork <= s.most && atWork < s.answers
	isSlow := isLeftBehind && waited >= max(stragglerWait, stragglerFactor*s.slowest*time.Duration(e.sources))
	if s.raced == s.most || !isSlow && !e.lost.isRecent() {
		return false
	}
	s.raced++
	return true
}

// watch is called as a race begins. It returns what takes its end, unless the agent fails.
func (s *stragglers) watch(e entrant) (noteRace func(hasLost bool)) {
	if s == nil {
		return func(bool) {}
	}
	wasKnown := e.lost.isRecent()
	return func(hasLost bool) {
		switch {
		case !hasLost:
			e.lost.set(time.Time{})
		case !wasKnown: // One that had no head start shows nothing by losing.
			e.lost.set(time.Now())
		}
	}
}

// lostRace is when a stand-in last overtook an agent that was at work on history. The zero value is never.
type lostRace struct {
	mu sync.Mutex
	at time.Time
}

func (l *lostRace) set(at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at = at
}

func (l *lostRace) isRecent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.at) < stragglerMemory
}
