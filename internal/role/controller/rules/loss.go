package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	second = int64(time.Second / time.Millisecond)
	// lastGasp is how long after it stopped answering the controller a machine may still have taken writes.
	lastGasp = 600 * second
	// maxWarnings bounds the losses that are only warned of. The oldest go first.
	maxWarnings = 32
)

// Ring is what the controller last saw of one ring of the raw store.
type Ring struct {
	// Pulse is the newest that the ring acknowledged, or 0.
	Pulse plan.Position
	// Machines are by address.
	Machines map[string]Machine `cbor:",omitempty"`
	// LastLoss is the end of its newest loss. Each ends later, since agents tell them apart by that.
	LastLoss int64 `cbor:",omitempty"`
}

// Machine is one process of a ring.
type Machine struct {
	// Started is by its own clock. Seen is when it last answered, and Missed when it first did not after that, or 0.
	Started, Seen, Missed int64
}

// Sighting is one look at a ring.
type Sighting struct {
	Ring int
	Now  int64
	// Wrote is a pulse that the ring has just acknowledged, or 0.
	Wrote plan.Position
	// Kept is the newest pulse that it has up to Ring.Pulse, or 0. It is Ring.Pulse if the ring could not be read.
	Kept plan.Position
	// Missing is the oldest acknowledged pulse that some read did not show, and that no earlier loss accounts for, or 0.
	Missing  plan.Position
	Machines []rawclient.Machine
	// SyncDelay is how long the ring may keep an acknowledged write in memory alone.
	SyncDelay time.Duration
}

// Observe returns what is known of a ring after a sighting, and the loss that this reveals, if any.
// earlier are the losses that agents have yet to mend.
//
// A missing pulse proves a loss. A restart only suggests one, but must count too: the last pulse can reach a disk
// just before the power fails, or survive on a third replica. A ring that was only frozen or out of reach has lost nothing.
func (r Ring) Observe(s Sighting, earlier []plan.Loss) (Ring, *plan.Loss) {
	next := Ring{Pulse: max(s.Wrote, s.Kept), LastLoss: r.LastLoss}
	var arrived pane.Spans
	var restarted []string
	silent := 0
	if len(s.Machines) > 0 {
		next.Machines = map[string]Machine{}
	}
	for _, m := range s.Machines {
		known, ok := r.Machines[m.Address]
		if m.Silent {
			if silent++; ok && known.Missed == 0 {
				known.Missed = s.Now
			}
			if ok {
				next.Machines[m.Address] = known
			}
			continue
		}
		// Behind a load balancer the start changes with the process that answers, but is then not recent.
		if ok && m.Started != 0 && m.Started != known.Started && m.Uptime.Milliseconds() <= s.Now-known.Seen+5*second {
			died := pane.Span{From: min(known.Seen, s.Now), To: s.Now}
			if known.Missed != 0 {
				died.To = max(died.From, min(s.Now, known.Missed+lastGasp))
			}
			arrived, restarted = arrived.Union(pane.Set(died)), append(restarted, m.Address)
		}
		next.Machines[m.Address] = Machine{Started: m.Started, Seen: s.Now}
	}
	if s.Kept < r.Pulse {
		arrived = arrived.Union(pane.Set(pane.Span{From: int64(s.Kept), To: max(s.Now, int64(r.Pulse))}))
	}
	if s.Missing > 0 {
		arrived = arrived.Union(pane.Set(pane.Span{From: int64(s.Missing), To: max(s.Now, int64(s.Missing))}))
	}
	if len(arrived) == 0 {
		return next, nil
	}
	hull := arrived.Hull()
	hull.From = max(hull.From-s.SyncDelay.Milliseconds(), 0) / second * second
	hull.To = max(hull.To/second*second, r.LastLoss) + second
	loss := &plan.Loss{Ring: s.Ring, Arrived: hull, Noticed: s.Now, State: plan.Open}
	next.LastLoss = hull.To
	if len(restarted) == 1 && silent == 0 && s.Kept == r.Pulse && s.Missing == 0 && len(s.Machines) >= rawclient.Replicated {
		// Every read asks a second replica, which has what this one lost unless it restarted at about the same time.
		loss.Machine = restarted[0]
		if !slices.ContainsFunc(earlier, func(e plan.Loss) bool {
			return e.Ring == s.Ring && e.Machine != loss.Machine && e.Noticed >= hull.From
		}) {
			loss.State = plan.Covered
		}
	}
	return next, loss
}

// Ring returns what was last saved of a ring.
func (s *State) Ring(ring int) Ring { return s.head.Rings[ring] }

// SaveRing keeps what is known of a ring for the next leader.
func (c *Change) SaveRing(ring int, r Ring) {
	rings := map[int]Ring{}
	maps.Copy(rings, c.head.Rings)
	rings[ring] = r
	c.head.Rings = rings
}

// RecordLoss adds a loss to the catalog, unless it is there.
func (c *Change) RecordLoss(loss plan.Loss) {
	if !slices.ContainsFunc(c.head.Catalog.Losses, loss.Is) {
		c.head.Catalog.Losses = append(slices.Clone(c.head.Catalog.Losses), loss)
	}
}

// Debtors returns the members that may have written what a loss took: all that held a claim around that time.
// One without markers counts too, since they may be among what was lost. LapsedBy tells which were surely gone.
// The minute is for positions, which may run ahead of the clock. If they run further ahead, so do the pulses, and so the loss's end.
func (s *State) Debtors(loss plan.Loss) (members []string) {
	for name := range s.members {
		if name != plan.DirectWriter && slices.ContainsFunc(s.sourcesOfMember.sorted(name), func(source plan.Source) bool {
			return slices.ContainsFunc(s.sources[source].Claims, func(c claim) bool {
				return c.Member == name && int64(c.Added) <= max(loss.Noticed, loss.Arrived.To)+60*second &&
					(c.Released == 0 || c.Released >= loss.Arrived.From-rawclient.LateSyncDelay.Milliseconds())
			})
		}) {
			members = append(members, name)
		}
	}
	return members
}

// Settle ends the wait for a loss, with so many agents yet to confirm it. What may still be missing stays, to be warned of.
func (c *Change) Settle(loss plan.Loss, silent int) {
	losses := slices.Clone(c.head.Catalog.Losses)
	i := slices.IndexFunc(losses, loss.Is)
	switch oldest := loss.Noticed - plan.AgentsKeep; {
	case i < 0:
		return
	case silent > 0 && loss.State != plan.Covered:
		losses[i].State, losses[i].Silent = plan.Overdue, silent
	case loss.Arrived.From < oldest && loss.State != plan.Covered && loss.State != plan.Lasting && c.hadWritersBy(oldest):
		losses[i].State, losses[i].Silent, losses[i].Arrived.To = plan.Lasting, 0, min(loss.Arrived.To, oldest)
	default:
		losses = slices.Delete(losses, i, i+1)
	}
	warned := func(l plan.Loss) bool { return !l.Awaited() }
	if len(slices.DeleteFunc(slices.Clone(losses), plan.Loss.Awaited)) > maxWarnings {
		i := slices.IndexFunc(losses, warned)
		losses = slices.Delete(losses, i, i+1)
	}
	c.head.Catalog.Losses = losses
}

// hadWritersBy reports whether the cluster is known to have been taking writes at a time.
func (s *State) hadWritersBy(t int64) bool {
	for _, src := range s.sources {
		if slices.ContainsFunc(src.Claims, func(c claim) bool { return int64(c.Added) <= t }) {
			return true
		}
	}
	return false
}
