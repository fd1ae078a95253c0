package replicas

import (
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// keptTerms is how many of a group's terms are remembered. Nobody is known to have sent the samples before them.
const keptTerms = 8

// rememberFor is how long a group is remembered after its tenure. Prometheus gives up a backlog after two hours.
const rememberFor = 3 * time.Hour

// replica is the hash of a replica's labels.
type replica uint32

const nobody replica = 0

// Leaders is all that a filter keeps across a restart.
type Leaders map[controlapi.Group]Record

// Record says whose samples a group's series have. The raw store does not.
type Record struct {
	// Terms are in order of time, and not empty. A copy may share them, so they are replaced and never changed.
	Terms []Term `cbor:"1,keyasint"`
	// Paired is set once a second replica has sent the group. Until then nothing that one has sent stands for another sample.
	Paired bool `cbor:"2,keyasint,omitempty"`
	// Interval is that of the last series to show a steady one, or else of any, or 0. It serves for those that have shown none.
	Interval int64 `cbor:"3,keyasint,omitempty"`
}

// Term says that a replica leads from a sample time until the next term.
type Term struct {
	// From is just past all that the leader before had sent. Those samples stay in the store, and must remain known as its own.
	From   int64   `cbor:"1,keyasint"`
	Leader replica `cbor:"2,keyasint"`
	// Whole is the time from which the leader's scrapes are stored whole. The last leader's stand for its earlier ones.
	Whole int64 `cbor:"3,keyasint,omitempty"`
}

// group is the state of one group during one tenure. The filter's mutex guards it.
type group struct {
	Record
	tenure tenure
	// inherited means that the terms account for samples which an earlier process stored.
	// inheritedPair means that the process had also seen two replicas.
	inherited, inheritedPair bool
	// doubtFrom is the time from which they may not account for another agent's, or 0.
	doubtFrom int64
	// interrupted is the leader whose agent lost its lease, and may have some of its samples in doubt. takenOver is when that was learnt.
	interrupted replica
	takenOver   time.Duration
	// owned means that the search for the sender of the last stored samples is over, and adopted that it was found: see owner.go.
	// Until ownerDue the others wait for it.
	owned, adopted bool
	ownerDue       time.Duration
	// edited means that the controller has not been told of the record as it is.
	edited bool
	// left is when the tenure was found to have ended, or 0.
	left time.Duration
	// frontier is the time of the last leader's newest sample in any series.
	frontier int64
	// challenged is the earliest time past the frontier at which a sample has waited for it. An earlier time means none.
	challenged int64
	// heard is when a write of the last leader last began or ended.
	heard time.Duration
	// failed is when one last failed.
	failed time.Duration
	// news counts the moments of heard.
	news uint64

	// lost has the time of each replica's last scrape that failed, of a target that another reaches.
	lost map[replica]int64
	// targets is keyed by instance.
	targets map[string]*target
	// driftsUntil is a little after the end of the last long wait or backlog, in which a replica's queues drift apart.
	driftsUntil time.Duration
}

func (g *group) last() Term { return g.Terms[len(g.Terms)-1] }

// termAt returns the term of a sample time. The first also has the times before it.
func (g *group) termAt(t int64) Term {
	i := len(g.Terms) - 1
	for i > 0 && g.Terms[i].From > t {
		i--
	}
	return g.Terms[i]
}

// leads reports whether a replica's scrape of a time is to be stored whole.
func (g *group) leads(r replica, t int64) bool {
	term := g.termAt(t)
	return term.Leader == r && t >= term.Whole
}

func (g *group) hear(now time.Duration) { g.heard, g.news = now, g.news+1 }

// challenge notes that another replica's sample of a time waits for the leader.
func (g *group) challenge(t int64) {
	if t > g.frontier && (g.challenged <= g.frontier || t < g.challenged) {
		g.challenged = t
	}
}

// pass makes a replica the leader, from the first scrape that waits.
func (g *group) pass(to replica, waiting int64) {
	from := max(g.frontier, g.last().From) + 1
	term := Term{From: from, Leader: to, Whole: max(from, min(g.challenged, waiting))}
	g.Terms, g.challenged, g.owned = append(slices.Clone(g.Terms[max(0, len(g.Terms)-keptTerms+1):]), term), 0, true
	for t := range g.eachTarget {
		t.owes = true
	}
}

// forgetOld forgets what no request is expected to need.
func (g *group) forgetOld(now time.Duration, isIdle func(*track) bool) {
	oldest := now - idleAfter - time.Duration(g.Interval)*time.Millisecond
	for instance, t := range g.targets {
		s := &t.siblings
		s.targets = slices.DeleteFunc(s.targets, func(sibling *target) bool { return sibling.forgetOld(oldest, isIdle) })
		switch isGone := t.forgetOld(oldest, isIdle); {
		case len(s.targets) == 1: // The others have gone, or were this one under earlier labels.
			g.targets[instance], s.targets[0].among = s.targets[0], nil
		case len(s.targets) == 0 && isGone:
			delete(g.targets, instance)
		}
	}
}

// join returns the group that a replica is writing. The first to write one leads it. The caller holds mu.
func (f *Filter) join(id controlapi.Group, t tenure, r replica, first int64) *group {
	g := f.groups[id]
	if g == nil || g.tenure != t { // Another agent may have written the group in between.
		// Without its note, whose the stored samples are is unknown, but not that they may be another replica's.
		paired := g != nil && (g.Paired || g.last().Leader != r)
		if g = f.lease.handedOver(id); g == nil {
			g = &group{Record: Record{Terms: []Term{{From: first, Leader: r}}}}
		}
		g.takenOver = f.now()
		g.tenure, g.inheritedPair, g.Paired, f.groups[id] = t, g.Paired, g.Paired || paired, g
		f.edit(g)
	}
	if !g.Paired && g.last().Leader != r && r != nobody {
		g.Paired = true
		f.edit(g)
	}
	return g
}

// edit notes a change of a group's record. The caller holds mu.
func (f *Filter) edit(g *group) { f.edits, g.edited = f.edits+1, true }

// save returns once the disk has the groups as they are now. No sample of a term is stored before the term is saved.
func (f *Filter) save() error {
	f.mu.Lock()
	wanted, saved := f.edits, f.saved
	f.mu.Unlock()
	if saved >= wanted {
		return nil
	}
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	if f.saved >= wanted {
		f.mu.Unlock()
		return nil
	}
	leaders, edited, edits := make(Leaders, len(f.groups)), Leaders{}, f.edits
	for id, g := range f.groups {
		if leaders[id] = g.Record; g.edited {
			edited[id], g.edited = g.Record, false
		}
	}
	f.mu.Unlock()
	f.lease.leave(edited)
	if err := f.env.Save(leaders); err != nil {
		return fmt.Errorf("the agent cannot record which replica leads; free some space on its disk, and retry: %w", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saved = edits
	return nil
}
