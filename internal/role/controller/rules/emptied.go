package rules

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// retained is how long an ingester keeps its blocks, as deploy/cortex sets retention_period.
	retained = 60 * 3600 * second
	// stalledAfter is how long a compactor may fail. Half an hour later, gateways may skip samples in the blocks that it has not merged.
	stalledAfter = 3600 * second
	// exposedAfter is how much longer it may fail in a ring that has all its disks. Agents send samples up to 55 hours old,
	// which an ingester drops 5 hours later.
	exposedAfter = 3 * 3600 * second
	// obscureEvery is how often the warning for that is extended. It reaches further ahead of what ingesters drop.
	obscureEvery = 12 * 3600 * second
)

// Emptied is a replica that lacks all that the ring took before some time.
type Emptied struct {
	Address string `cbor:",omitempty"`
	At      int64  `cbor:",omitempty"`
}

// joined reports whether a machine at an address that was not known may lack writes: it is younger than the watch over its ring.
func (r Ring) joined(m rawclient.Machine, s Sighting) bool {
	age := m.Uptime.Milliseconds()
	return r.Watched != 0 && m.Started != 0 && age < min(s.Now-r.Watched-second, unmerged)
}

// shrank reports whether a machine has left with none in its place. Its series have moved to others, which lack their past.
func (r Ring) shrank(s Sighting) bool {
	return len(s.Machines) >= rawclient.Replicated && len(s.Machines) < len(r.Machines)
}

// uncovered reports whether a replica that is back without its disk may have a second beside it that lacks the same writes.
// That is one which has not been filled, or one that was emptied before gateways showed what agents cannot send again.
func (r Ring) uncovered(next Ring, emptied string, s Sighting, earlier []plan.Loss) bool {
	if last := r.Emptied; next.Emptied != last && last.Address != emptied && last.At > max(s.Now-unmerged, 0) {
		return true
	}
	if s.Unfilled.Address != emptied && s.Unfilled.At > max(s.Now-unmerged, 0) {
		return true
	}
	for address, m := range next.Machines {
		if address != emptied && m.Behind != 0 {
			return true
		}
	}
	return slices.ContainsFunc(earlier, func(e plan.Loss) bool { return e.Ring == s.Ring && e.Machine != emptied })
}

// hidden returns the next Ring.Thinned, and the writes that a read may no longer find. A read that asks two emptied replicas
// has their older samples from a gateway alone, and that shows them all only while the compactor works.
func (r Ring) hidden(next Ring, found roll, s Sighting) (thinned int64, _ pane.Spans) {
	thinned = r.Thinned
	switch {
	case next.Emptied == r.Emptied:
	case len(found.emptied) > 1:
		thinned = s.Now
	case next.Emptied.Address != r.Emptied.Address:
		thinned = r.Emptied.At
	}
	if thinned <= max(s.Now-retained, 0) {
		return 0, nil
	}
	if !slices.ContainsFunc(s.Machines, r.isStalled) {
		return thinned, nil
	}
	return 0, pane.Set(pane.Span{From: max(s.Now-mendable, 1), To: s.Now})
}

// unmergedAt returns the Unmerged that follows t's, for a machine with a new tally.
func (t Tally) unmergedAt(at int64, m rawclient.Machine) int64 {
	own := m.Started + m.Uptime.Milliseconds() - m.Tally.Compacted - m.Tally.Age.Milliseconds()
	switch {
	case m.Tally.Compacted == 0:
		return 0
	case m.Tally.Compacted != m.Started, at-t.At > rebootTakes: // If it was away for long, another has had its work.
		return own
	default:
		return max(own, t.Unmerged+at-t.At)
	}
}

func (r Ring) isStalled(m rawclient.Machine) bool {
	return m.Tally != nil && m.Tally.Compacted != 0 && r.Machines[m.Address].Tally.Unmerged+m.Tally.Age.Milliseconds() > stalledAfter
}

// obscured returns the next Ring.Stalled and Ring.Obscured. thinned says that two replicas lack the samples that agents cannot send again.
func (r Ring) obscured(s Sighting, thinned bool) (stalled int64, _ pane.Span) {
	// A restart does not end a stall.
	doubtful := func(m rawclient.Machine) bool {
		if m.Silent {
			return s.Now-r.Machines[m.Address].Tally.At <= rebootTakes
		}
		return m.Tally == nil || m.Tally.Compacted == m.Started
	}
	switch stalled = r.Stalled; {
	case slices.ContainsFunc(s.Machines, r.isStalled):
		stalled = cmp.Or(stalled, s.Now)
	case len(s.Machines) == 0 || slices.ContainsFunc(s.Machines, doubtful):
		return stalled, r.Obscured
	default:
		return 0, pane.Span{}
	}
	if end := s.Now - mendable; thinned || s.Now-stalled >= exposedAfter && end-r.Obscured.To >= obscureEvery {
		return stalled, pane.Span{From: max(stalled-stalledAfter-retained, 1), To: end}
	}
	return stalled, r.Obscured
}

// warnObscured has answers warn of a span for good. Panes and agents' copies may have been made from short reads.
func (c *Change) warnObscured(ring int, was, span pane.Span) {
	c.head.Catalog.Losses = slices.DeleteFunc(slices.Clone(c.head.Catalog.Losses), func(l plan.Loss) bool {
		return l.Ring == ring && l.Arrived == was && was.From >= span.From
	})
	c.RecordLoss(plan.Loss{Ring: ring, Arrived: span, Noticed: c.now, State: plan.Lasting, Ended: c.now})
}

// leaveUnfilled remembers a covered loss that ends though some agents have not answered, or lacked some of their writes.
func (c *Change) leaveUnfilled(loss plan.Loss) {
	ring, ok := c.head.Rings[loss.Ring]
	if !ok {
		return
	}
	if ring.Unfilled.Address != loss.Machine && ring.Unfilled.At > max(c.now-unmerged, 0) {
		loss.Machine = "" // There are several.
	}
	ring.Unfilled = Emptied{loss.Machine, c.now}
	c.head.Rings = with(c.head.Rings, loss.Ring, ring)
}
