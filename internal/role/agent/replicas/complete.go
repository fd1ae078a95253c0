package replicas

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// certainty is how sure it is that all parts of a cut's scrape have come. It is 0 for a sample that is no cut.
type certainty uint8

const (
	likely certainty = iota + 1
	certain
	// outvoted and displaced mark cuts of a rule's series: see twins.go.
	outvoted
	displaced
)

// request is one that is under way, or has just ended.
type request struct {
	from replica
	// newest is the time of its newest sample.
	newest int64
	// ended is 0 while it is under way.
	ended time.Duration
}

// nextRequestWithin is how soon a queue that is behind sends again.
const nextRequestWithin = 2 * time.Second

func (r *request) isOver(now time.Duration) bool {
	return r.ended != 0 && now-r.ended > nextRequestWithin
}

// noteRequest notes a share until done is called.
func (f *Filter) noteRequest(s *share) (done func()) {
	r := &request{from: s.replica, newest: rawclient.Hull(s.series).To}
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := f.now(); now-f.pruned > nextRequestWithin {
		f.requests, f.pruned = slices.DeleteFunc(f.requests, func(r *request) bool { return r.isOver(now) }), now
	}
	f.requests = append(f.requests, r)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		r.ended = f.now()
	}
}

// isComplete reports whether all parts of a target's scrapes of a time have come. Their number tells,
// unless the sender drops some. Otherwise each queue sends in order, and keeps a sample for at most 5 s unless it is behind. The caller holds mu.
func (f *Filter) isComplete(t *target, at int64, now time.Duration) bool {
	by := t.scraperAt(at)
	for _, l := range t.logs {
		this := scrape{l.by, at}
		known := t.known(this)
		heard := known.heard
		if l.by != by && heard == 0 || known.reported && known.isDone() {
			continue
		}
		isBehind := func(r *request) bool {
			return r.from == l.by && r.newest <= at+min(t.every(), patience.Milliseconds()) && !r.isOver(now)
		}
		if heard != 0 && now-heard < patience || t.lags(this) || slices.ContainsFunc(f.requests, isBehind) {
			return false
		}
	}
	return true
}

// ripen decides whether a cut is to be judged now, or can be forgotten without a read. It notes in complete what it has found out.
// The caller holds mu.
func (f *Filter) ripen(p *postponed, now time.Duration, complete map[scrapesAt]bool) (due, needless bool) {
	if p.cut == outvoted {
		return f.ripenOutvote(p, now)
	}
	if p.cut == displaced {
		return f.ripenDisplaced(p, now)
	}
	key := scrapesAt{p.target, p.series.Samples[0].T}
	if _, ok := complete[key]; !ok {
		complete[key] = f.isComplete(key.target, key.at, now)
	}
	if complete[key] {
		p.cut = certain
	} else if now-p.due < overtakenHold {
		p.target.cutting = true
		return false, false
	}
	// The series may have a sample of that scrape in a request that is being held, or has failed.
	if t := f.tracks[p.series.Labels.Hash()]; t != nil {
		if c := t.cadenceOf(key.target.scraperAt(key.at)); c.counted < key.at && key.at <= c.last {
			p.target.cutting = true
			return false, now-p.due > idleAfter
		}
	}
	return true, !p.short && (p.target.several || p.target.scraperAt(key.at) == nobody)
}

type scrapesAt struct {
	target *target
	at     int64
}
