package replicas

import "time"

// A request that is held also holds up the rest of its queue. If each replica leads some groups, each comes to wait for a sample
// that is behind a held request of the other. Only a timeout ends that, and it tears scrapes.
// So the replica that leads more groups takes the lead where such a cycle could begin, and then only the other waits there.

// recountAfter is how old the count of each replica's groups may be.
const recountAfter = time.Second

// outranks reports whether an entry's sender should lead before its leader. One that has had a break should not: its rules go on
// from its old scrapes, for as long as PromQL looks back. Otherwise any order would do, but this one moves the fewest groups. The caller holds mu.
func (f *Filter) outranks(e *entry, now time.Duration) bool {
	r, other := e.from, e.group.last().Leader
	hadBreak := func(r replica) bool { return e.waitsAt-e.group.resumed[r] <= maxInterval }
	if hadBreak(r) != hadBreak(other) {
		return hadBreak(other)
	}
	if f.leading == nil || now-f.counted > recountAfter {
		f.leading, f.counted = map[replica]int{}, now
		for _, g := range f.groups {
			if g.left == 0 {
				f.leading[g.last().Leader]++
			}
		}
	}
	return f.leading[r] > f.leading[other] || f.leading[r] == f.leading[other] && r < other
}

// mayRelieve reports whether the lead can pass at once to a sample that waits. A scraped sample waits for an earlier one, which makes
// no cycle. That of a rule or a stamped one can. It takes the lead unless the leader has got as far, or reaches a target
// that the sender has lost, or may have a batch in doubt at the last holder. A stamp that lies ahead would put off the new term.
func (e *entry) mayRelieve() bool {
	g := e.group
	return (e.waits == hold || e.waits == challenge) && e.waitsAt > g.frontier && e.waitsAt-g.lost[e.from] > 3*e.interval && !e.retry &&
		(e.isRules() && e.target.scraperAt(e.waitsAt) == nobody || e.wasStamped(e.track.newest.T) && e.isStamped(e.waitsAt) && e.waitsAt <= e.fresh+patience.Milliseconds())
}

// noteBreak notes that a replica has missed an evaluation or a scrape, before its cadence takes in the samples that follow.
func (e *entry) noteBreak() {
	g, c, at := e.group, e.track.cadenceOf(e.from), e.sent[0].T
	if !c.steady() || c.ended || at-c.last <= int64(c.interval)*3/2 || !isUpSeries(e.labels) && !e.isRules() {
		return
	}
	if g.resumed == nil {
		g.resumed = map[replica]int64{}
	}
	g.resumed[e.from] = max(g.resumed[e.from], at)
}
