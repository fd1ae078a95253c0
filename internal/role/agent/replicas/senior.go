package replicas

import "time"

// A request that is held also holds up the rest of its queue. If each replica leads some groups, each comes to wait for a sample
// that is behind a held request of the other. Only a timeout ends that, and it tears scrapes.
// So the replica that leads more groups takes the lead where such a cycle could begin, and then only the other waits there.

// recountAfter is how old the count of each replica's groups may be.
const recountAfter = time.Second

// outranks reports whether a replica leads more groups than another. Any order would do, but this one moves the fewest. The caller holds mu.
func (f *Filter) outranks(r, other replica, now time.Duration) bool {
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
// that the sender has lost, or may have a batch in doubt at the last holder.
func (e *entry) mayRelieve() bool {
	g := e.group
	return (e.waits == hold || e.waits == challenge) && e.waitsAt > g.frontier && e.waitsAt-g.lost[e.from] > 3*e.interval && !e.retry &&
		(isRecorded(e.labels) || e.wasStamped(e.track.newest.T) && e.isStamped(e.waitsAt))
}
