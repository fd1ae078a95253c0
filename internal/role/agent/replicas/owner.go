package replicas

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// No record says whose a group's last samples are after an upgrade from a release that kept none, or if the last holder was cut off
// from the controller. But a replica scrapes a target at the same moment of each interval. So the one whose samples go on from the
// stored ones has sent those, and leads. Any other waits for it to show itself, since it may have a scrape to complete.
// If none does, nothing is known, and nothing is dropped for those samples.

// shortestRun is how many live samples a series must have for its last to be a leader's. Both replicas' are stored where one begins.
const shortestRun = 4

// ownJitter is how many milliseconds a scrape may be off the moment of the stored ones. Prometheus keeps within 2 unless it is very busy.
const ownJitter = 10

// claim is what a request shows of whether its replica sent a group's last samples.
type claim struct {
	by replica
	// votes counts its series that are in phase with them, less those that are not. Two replicas' phases may meet at some targets.
	votes          int
	from, interval int64
}

// runOfUnknown returns the time from which the last of some stored samples, which is nobody's, has been in phase, or 0.
func runOfUnknown(stored []point, interval int64) (from int64) {
	n := len(stored)
	if n < shortestRun || interval == 0 || stored[n-1].by != nobody || slices.ContainsFunc(stored[n-shortestRun:], func(p point) bool { return p.Stale() }) {
		return 0
	}
	for _, p := range slices.Backward(stored) {
		if !inPhase(p.T, stored[n-1].T, interval) {
			break
		}
		from = p.T
	}
	return from
}

// seekOwners looks for the sender of each group's last samples. It adds to waits the groups that cannot be judged in this round.
// The caller holds mu.
func (f *Filter) seekOwners(entries []*entry, now time.Duration, waits map[*group]wait) {
	claims := map[*group]claim{}
	for _, e := range entries {
		g, t := e.group, e.track
		probed := e.target.probe != nil && e.target.probe.unknownFrom != 0
		if probed { // The series may be too young to tell.
			t = e.target.probe
		}
		last := e.rest[len(e.rest)-1]
		if g.owned || e.overdue || t.unknownFrom == 0 || !t.newest.read || last.T < t.newest.T && !probed || e.rest[0].T > t.newest.T+maxInterval {
			continue
		}
		c := claims[g]
		c.by, c.interval = e.from, cmp.Or(int64(t.storedGap), e.target.every())
		if slices.ContainsFunc(e.rest, func(s rawclient.Sample) bool { return offPhase(s.T, t.newest.T, c.interval) <= ownJitter }) {
			c.votes, c.from = c.votes+1, max(c.from, t.unknownFrom-c.interval+1)
		} else if !last.Stale() || probed {
			c.votes--
		} else {
			continue
		}
		claims[g] = c
	}
	for g, c := range claims {
		if c.votes > 0 {
			g.adopt(c.by, c.from)
			g.hear(now)
			f.edit(g)
			waits[g] = wait{until: 1}
			continue
		}
		// All groups share one wait, or a large sender whose partner is gone would wait for each in turn.
		if f.ownersSought == 0 || now-f.ownersSought > idleAfter {
			f.ownersSought = now
		}
		g.ownerDue = cmp.Or(g.ownerDue, f.ownersSought+min(time.Duration(c.interval)*time.Millisecond+patience, overtakenHold))
	}
	for _, e := range entries {
		if g := e.group; !g.owned && g.ownerDue != 0 {
			if g.owned = now >= g.ownerDue; !g.owned {
				waits[g] = wait{until: g.ownerDue, only: func() bool { return g.owned }}
			}
		}
	}
}

// adopt makes a replica the leader, and the sender of the stored samples from a time on.
func (g *group) adopt(r replica, from int64) {
	var earlier []Term
	if g.interrupted != nobody {
		g.interrupted = r
	}
	if g.inherited {
		earlier = slices.DeleteFunc(slices.Clone(g.Terms[max(0, len(g.Terms)-keptTerms+1):]), func(t Term) bool { return t.From >= from })
	}
	g.Terms, g.challenged = append(earlier, Term{From: from, Leader: r}), 0
	g.owned, g.adopted, g.inherited, g.inheritedPair, g.doubtFrom = true, true, true, true, 0
}
