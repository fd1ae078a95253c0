package rules

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	second = int64(time.Second / time.Millisecond)
	// lastGasp is how long after it stopped answering the controller a machine may still have taken writes.
	lastGasp = 600 * second
	// rebootTakes is more than a machine takes to restart.
	rebootTakes = 900 * second
	// missesAfter is how long a replica is silent before it is taken to miss writes. Until then they wait for it.
	missesAfter = 5 * second
	// directPause is how long after the catalog's Ring.Direct the embedded store may still have taken a write without an agent.
	// That is its lease, the time between two saves, and the write itself.
	directPause = int64(rawclient.DirectLease/time.Millisecond) + 35*second
	// directStep is how closely Catalog.Direct follows Ring.Direct.
	directStep = 30 * second
	// unshipped is how long the writes that a replica has taken can be on replicas' disks alone.
	unshipped = 4 * 3600 * second
	// unmerged is how long it can take until reads find them in the bucket. deploy/cortex has gateways wait for the compactor.
	unmerged = 6 * 3600 * second
	// mendable is how long an overdue loss can still be mended.
	mendable = plan.AgentsKeep - unshipped
	// maxWarnings bounds the losses that are only warned of. The oldest are merged.
	maxWarnings = 32
)

// Ring is what the controller last saw of one ring of the raw store.
type Ring struct {
	// Pulse is the newest that the ring acknowledged, or 0.
	Pulse plan.Position
	// Ahead is how its pulses last ran ahead: from the time at which the clock was found to have been set back, to the last such pulse.
	Ahead pane.Span `cbor:",omitzero"`
	// Machines are by address.
	Machines map[string]Machine `cbor:",omitempty"`
	// LastLoss is the end of its newest loss. Each ends later, since agents tell them apart by that.
	LastLoss int64 `cbor:",omitempty"`
	// Direct is the last time at which the embedded store may have taken a write without an agent, or 0.
	Direct int64 `cbor:",omitempty"`
	// Watched is when its machines were first asked.
	Watched int64 `cbor:",omitempty"`
	// Emptied is the last replica to lose blocks, or to join without them.
	Emptied Emptied `cbor:",omitzero"`
	// Thinned is since when two replicas have been without their older blocks, until agents have sent those again. It is 0 otherwise.
	Thinned int64 `cbor:",omitempty"`
	// Stalled is since when its compactor has been seen to fail, or 0. Obscured is the arrivals that gateways may have hidden since, and no agent can send again.
	Stalled  int64     `cbor:",omitempty"`
	Obscured pane.Span `cbor:",omitzero"`
	// Unfilled is the last replica that some agents failed to fill. Only Settle changes it.
	Unfilled Emptied `cbor:",omitzero"`
	// Lost is the end of the last span that each replica behind a load balancer has said it may have lost, by name.
	Lost map[string]int64 `cbor:",omitempty"`
	// Waited is how long leaders have waited for agents to mend each of its losses, by the loss's end.
	Waited map[int64]time.Duration `cbor:",omitempty"`
	// Store is the identity that the store had.
	Store string `cbor:",omitempty"`
}

// Started returns the latest start of its machines.
func (r Ring) Started() (started int64) {
	for _, m := range r.Machines {
		started = max(started, m.Started)
	}
	return started
}

// aheadAt returns Ahead after a look at a time.
func (r Ring) aheadAt(now int64) pane.Span {
	switch pulse := int64(r.Pulse); {
	case pulse <= now+missesAfter:
		return r.Ahead
	case r.Ahead.To > now:
		return pane.Span{From: min(r.Ahead.From, now), To: max(r.Ahead.To, pulse)}
	default:
		return pane.Span{From: now, To: pulse}
	}
}

// wroteAt returns a time that a pulse was not written before. Pulses only rise, so after a clock was ahead they stay so until that time comes.
func (r Ring) wroteAt(pulse plan.Position) int64 {
	if p := int64(pulse); p > r.Ahead.From && p <= r.Ahead.To {
		return p - (r.Ahead.To - r.Ahead.From)
	}
	return int64(pulse)
}

// Machine is one process of a ring.
type Machine struct {
	// Started is by its own clock. Seen is when it last answered, and Missed when it first did not after that, or 0.
	Started, Seen, Missed int64
	// Behind is since when it may lack writes that the ring has acknowledged without it, or 0.
	Behind int64 `cbor:",omitempty"`
	// Direct is its count of writes without an agent, and DirectKnown its uptime when that was last seen to have grown.
	Direct      int64         `cbor:",omitempty"`
	DirectKnown time.Duration `cbor:",omitempty"`
	// Origin is that of the embedded store's folder.
	Origin durable.Origin `cbor:",omitzero"`
	// Damaged is when it was found to have failed to write its log, or 0.
	Damaged int64 `cbor:",omitempty"`
	// Starting means that it has restarted, and is not ready yet.
	Starting bool  `cbor:",omitempty"`
	Tally    Tally `cbor:",omitzero"`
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
	// SyncDelay is how long the ring may keep an acknowledged write in memory alone, unless it Syncs.
	Syncs     bool
	SyncDelay time.Duration
	// Unwatched means that the ring may have taken writes since its last pulse, for longer than between two looks.
	Unwatched bool
	// Unfilled is the catalog's Ring.Unfilled.
	Unfilled Emptied
	// Strays means that some source is known to be written without an agent. It matters only for a store that has not counted those writes.
	Strays bool
	// Adopted means that the catalog is new to the ring, and that Ring.Pulse is the last of an earlier one.
	Adopted bool
	// Setback means that the catalog may have gone back since that pulse.
	Setback bool
}

// Observe returns what is known of a ring after a sighting, and the loss that this reveals, if any.
// earlier are the losses that agents have yet to mend.
//
// A missing pulse proves a loss. A restart only suggests one, but must count too: the last pulse can reach a disk
// just before the power fails, or survive on a third replica. A ring that was only frozen or out of reach has lost nothing,
// but a replica that the others went on without must be filled, or the next one's loss would show.
func (r Ring) Observe(s Sighting, earlier []plan.Loss) (Ring, *plan.Loss) {
	r.Ahead = r.aheadAt(s.Now)
	last := min(r.wroteAt(r.Pulse), s.Now)
	next := Ring{Pulse: max(s.Wrote, s.Kept), Ahead: r.Ahead, LastLoss: r.LastLoss, Store: r.Store, Direct: r.Direct, Machines: r.Machines}
	var found roll
	r, exposed := r.tally(s, earlier)
	if len(s.Machines) > 0 {
		next.Machines, found = r.call(s)
	}
	if next.Watched, next.Emptied = r.Watched, cmp.Or(found.bereft, r.Emptied); len(s.Machines) > 0 && !s.Syncs {
		next.Watched = cmp.Or(r.Watched, s.Now)
	}
	lost, unwatched := found.died, false
	if s.Syncs { // A restart takes nothing from such a store. Only a restore does.
		lost, unwatched = nil, (s.Unwatched || found.rebooted || found.copied) && len(found.restarted) > 0 && r.Pulse > 0
		if s.Strays && r.Started() == 0 { // An earlier release did not record when they were written.
			r.Direct, next.Direct = s.Now, s.Now
		}
		if found.direct {
			next.Direct = s.Now
		}
		// No agent can look for direct writes. A run that the leader never saw has taken none.
		if found.copied && r.Direct > 0 && r.Direct >= r.wroteAt(r.Pulse)-directPause && !found.follows {
			lost = pane.Set(pane.Span{From: last, To: s.Now})
		}
	}
	if s.Kept < r.Pulse {
		lost = lost.Union(pane.Set(pane.Span{From: r.wroteAt(s.Kept), To: max(s.Now, int64(r.Pulse))}))
	}
	if since := int64(s.Missing); since > s.Now {
		lost = lost.Union(pane.Set(pane.Span{From: r.wroteAt(s.Missing), To: since}))
	} else if since > 0 {
		lost = lost.Union(pane.Set(pane.Span{From: since, To: s.Now}))
	}
	if len(found.emptied) > 1 || len(found.emptied) == 1 && r.uncovered(next, found.emptied[0], s, earlier) {
		exposed = exposed.Union(pane.Set(pane.Span{From: max(s.Now-unmerged, 1), To: s.Now}))
	}
	var admitted, hidden pane.Spans
	next.Thinned, hidden = r.hidden(next, found, s)
	next.Stalled, next.Obscured = r.obscured(s, len(hidden) > 0)
	next.Lost, admitted = r.admitted(s)
	exposed = exposed.Union(hidden)
	lost = lost.Union(exposed).Union(admitted)
	loss := &plan.Loss{Ring: s.Ring, Noticed: s.Now, State: plan.Open, Setback: s.Setback || s.Adopted}
	switch {
	case len(lost) > 0:
		since := lost.Hull().From - s.SyncDelay.Milliseconds()
		if len(found.restarted) == 1 && s.Kept == r.Pulse && s.Missing == 0 && len(exposed) == 0 && len(s.Machines) >= rawclient.Replicated {
			// Every read asks a second replica, which has what this one lost unless it lost or missed writes at about the same time.
			if restarted := found.restarted[0]; len(next.Machines) == len(s.Machines) && next.lostNothing(restarted, lost.Hull().From) {
				loss.Machine, loss.State = restarted, plan.Covered
			} else if found.absent == 0 {
				loss.Machine = restarted
				if !slices.ContainsFunc(earlier, func(e plan.Loss) bool {
					return e.Ring == s.Ring && e.Machine != restarted && e.Noticed >= since
				}) {
					loss.State = plan.Covered
				}
			}
		}
	case len(found.missed) > 0:
		loss.State, loss.Machine = plan.Covered, found.returned
	case unwatched:
		lost, loss.Unwatched = pane.Set(pane.Span{From: last, To: s.Now}), true
		// A snapshot of a running store's disk looks just like a loss of power. A folder that was stopped cleanly lacks only a run that nobody saw,
		// for which a mere restart of its machine leaves no time.
		loss.Copied = (found.copied || found.rebooted) && !found.follows || s.Unwatched && (found.copied || found.rebooted && s.Now-last > rebootTakes)
	default:
		return next, nil
	}
	hull := lost.Union(found.missed).Hull()
	hull.From = max(hull.From-s.SyncDelay.Milliseconds(), 0) / second * second
	hull.To = max(hull.To/second*second, r.LastLoss) + second
	if loss.State == plan.Covered { // The others have uploaded what is older.
		hull.From = max(hull.From, hull.To-unmerged)
	}
	// What this look has found is of the store as it is now, and so is not lost.
	loss.Short = !loss.Unwatched && r.Direct > 0 && r.Direct >= hull.From-directPause
	loss.Arrived, next.LastLoss = hull, hull.To
	return next, loss
}

// roll is what a look has found of a ring's machines.
type roll struct {
	// died is when those that have restarted went down, and missed when those that are back took no writes.
	died, missed pane.Spans
	restarted    []string
	// returned is the one that is back, if it is alone.
	returned string
	// emptied are those that are back without a block, or new. bereft is one of them, unless the ring never had blocks.
	emptied []string
	bereft  Emptied
	// direct says that one has been written without an agent.
	direct bool
	// copied says that the embedded store runs on a copy of its folder, and rebooted that it is in another boot or on another device.
	// follows says that the folder is as the last run that was seen left it at a clean stop.
	copied, rebooted, follows bool
	// absent counts the others that are silent, or lack writes.
	absent int
}

func (r Ring) call(s Sighting) (machines map[string]Machine, found roll) {
	machines = map[string]Machine{}
	replicated := len(s.Machines) >= rawclient.Replicated
	for _, m := range s.Machines {
		known, ok := r.Machines[m.Address]
		if m.Silent {
			if found.absent++; ok {
				known.Missed = cmp.Or(known.Missed, s.Now)
				if replicated && s.Wrote > 0 && s.Now-known.Missed >= missesAfter {
					known.Behind = cmp.Or(known.Behind, known.Seen)
				}
				machines[m.Address] = known
			}
			continue
		}
		if !ok && (s.Syncs || s.Adopted) { // An earlier release did not ask this store, or a lost catalog did.
			found.copied = s.Adopted && m.Origin.Born > int64(r.Pulse)
			known.Seen, ok = int64(r.Pulse), m.Uptime.Milliseconds() < s.Now-int64(r.Pulse)
		}
		now := Machine{Started: m.Started, Seen: s.Now, Behind: known.Behind, Starting: known.Starting, Direct: m.Direct, Origin: m.Origin, Tally: known.Tally}
		if m.Direct > 0 && (m.Direct != known.Direct || m.Started != known.Started) {
			found.direct, now.DirectKnown = true, m.Uptime
		} else if m.Started == known.Started {
			now.DirectKnown = known.DirectKnown
		}
		if known.Origin != (durable.Origin{}) {
			found.copied, found.rebooted = m.Origin.IsCopyOf(known.Origin), m.Origin.Boot != known.Origin.Boot || m.Origin.Device != known.Origin.Device
		}
		found.follows = m.Follows == known.Started
		// Behind a load balancer the start changes with the process that answers, but is then not recent.
		recent := s.Syncs || m.Uptime.Milliseconds() <= s.Now-known.Seen+5*second
		if ok && m.Started != 0 && m.Started != known.Started && recent {
			died := pane.Span{From: min(known.Seen, s.Now), To: s.Now}
			if known.Damaged != 0 { // It has acknowledged writes behind half a record, and this start has cut them off.
				died.From = min(died.From, max(known.Damaged, known.Seen-unshipped))
			}
			if m.Logged != 0 && m.Logged < died.From-s.SyncDelay.Milliseconds() { // Its disk is an old one.
				died.From = max(m.Logged, died.From-unmerged)
			}
			if known.Missed != 0 {
				died.To = max(died.From, min(s.Now, known.Missed+lastGasp))
			}
			found.died, found.restarted = found.died.Union(pane.Set(died)), append(found.restarted, m.Address)
			now.Tally.Restarted, now.Tally.Intact = s.Now, known.isIntact(m)
			if now.Starting = replicated; m.Unready && replicated { // What is sent again now does not reach it.
				now.Behind = cmp.Or(now.Behind, died.From)
			}
		} else if now.Behind != 0 {
			found.absent++
		}
		if m.Damaged {
			if now.Damaged = s.Now; m.Started == known.Started && known.Damaged != 0 {
				now.Damaged = known.Damaged
			}
		}
		joined := !ok && replicated && r.joined(m, s)
		if joined || now.Starting && m.Empty && (now.Tally.Stocked || !now.Tally.Intact) && (!m.Unready || now.Tally.Restarted == s.Now) {
			if now.Behind, found.emptied = max(s.Now-unmerged, 1), append(found.emptied, m.Address); joined || now.Tally.Stocked {
				found.bereft = Emptied{m.Address, s.Now}
			}
		}
		if !m.Unready {
			now.Tally.Stocked = replicated && !m.Empty
			if now.Starting = false; now.Behind != 0 && s.Now-now.Tally.Unreached >= calmAfter {
				if found.returned = m.Address; len(found.missed) > 0 {
					found.returned = ""
				}
				found.missed = found.missed.Union(pane.Set(pane.Span{From: min(now.Behind, s.Now), To: s.Now}))
				now.Behind = 0
			}
		}
		machines[m.Address] = now
	}
	if r.shrank(s) {
		found.missed, found.returned = found.missed.Union(pane.Set(pane.Span{From: max(s.Now-unmerged, 1), To: s.Now})), ""
	}
	return machines, found
}

// Replaced reports whether what is known of the rings is of another store than the present one, which has so many.
func (s *State) Replaced(rings int) bool {
	for i, r := range s.head.Rings {
		if r.Store != "" && r.Store != s.head.Binding.ID || i >= rings {
			return true
		}
	}
	return s.head.Heir
}

// Rebind starts afresh if the store has been replaced. Each of its rings then lacks all that was ever written.
func (c *Change) Rebind(rings int) {
	if !c.Replaced(rings) {
		return
	}
	last, direct := int64(0), c.head.Catalog.Direct
	for _, r := range c.head.Rings {
		last, direct = max(last, r.LastLoss), max(direct, r.Direct)
	}
	short := direct > 0 && (c.head.Catalog.Retention == 0 || direct > c.now-c.head.Catalog.Retention)
	// Those of the former store, which may have had other rings, are taken over by these.
	setback := c.isSetBack() || len(c.head.Catalog.Setbacks) > 0 || c.now-int64(c.head.Abandoned) < plan.AgentsKeep && c.head.Abandoned > 0
	c.head.Rings, c.head.Catalog.Setbacks, c.head.Heir = nil, nil, false
	c.head.Catalog.Losses = slices.DeleteFunc(slices.Clone(c.head.Catalog.Losses), func(l plan.Loss) bool { return l.State != plan.Lasting })
	for ring := range rings {
		end := max(c.now/second*second, last) + second
		c.SaveRing(ring, Ring{LastLoss: end, Store: c.head.Binding.ID})
		c.RecordLoss(plan.Loss{Ring: ring, Arrived: pane.Span{To: end}, Noticed: c.now, State: plan.Open, Short: short, Setback: setback})
	}
}

// Ring returns what was last saved of a ring.
func (s *State) Ring(ring int) Ring { return s.head.Rings[ring] }

// SaveRing keeps what is known of a ring for the next leader.
func (c *Change) SaveRing(ring int, r Ring) {
	r.Unfilled = c.head.Rings[ring].Unfilled
	if was := c.head.Rings[ring].Obscured; r.Obscured.To > was.To {
		c.warnObscured(ring, was, r.Obscured)
	}
	c.head.Rings = with(c.head.Rings, ring, r)
	c.trimRecalled()
	if r.Direct > c.head.Catalog.Direct+directStep && c.Current() {
		c.head.Catalog.Direct = r.Direct
		c.Advance() // so that a node which has seen this gives away a catalog that has not
	}
}

// NoteImport records that blocks have just been added to the embedded store, with samples from some time on. For 0, none have.
func (c *Change) NoteImport(oldest int64) {
	imported := pane.Span{From: oldest + plan.MostLate, To: c.now / second * second}
	if oldest == 0 || imported.Empty() || !c.Current() {
		return
	}
	if earlier := c.head.Catalog.Imported; earlier != nil {
		imported = pane.Set(*earlier, imported).Hull()
	}
	c.head.Catalog.Imported = &imported
	c.Advance() // as for Direct
}

// RecordLoss adds a loss to the catalog, unless it is there.
func (c *Change) RecordLoss(loss plan.Loss) {
	if !slices.ContainsFunc(c.head.Catalog.Losses, loss.Is) {
		// It may take the place of one that only asks.
		loss.Setback = loss.Setback || slices.ContainsFunc(c.head.Catalog.Losses, func(l plan.Loss) bool { return l.Setback && l.Unwatched && l.State != plan.Lasting })
		c.head.Catalog.Losses = append(slices.Clone(c.head.Catalog.Losses), loss)
		// Agents need not go back as far as lost blocks do, so those are a loss of their own.
		if imported := c.head.Catalog.Imported; imported != nil && loss.Short && imported.To >= loss.Arrived.From-directPause && imported.From < loss.Arrived.From {
			c.Inherit([]pane.Span{*imported})
		}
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
	for name, until := range s.head.Recalled {
		if name != plan.DirectWriter && (loss.Setback || name != tooMany) && until >= loss.Arrived.From-rawclient.LateSyncDelay.Milliseconds() {
			members = append(members, name)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// AgentOf returns the id that a member's name was made from. The catalog may have lost its record.
func AgentOf(member string) string {
	if rest := strings.TrimRight(member, "0123456789"); rest != member && strings.HasSuffix(rest, "~") {
		return rest[:len(rest)-1]
	}
	return member
}

// Reachable returns where a member is.
func (s *State) Reachable(name string) (m plan.Member) {
	if s.members[name] != nil {
		m = s.members[name].Member
	}
	return m
}

// Outdated reports whether a member runs an earlier release. That confirms a loss whether or not it still had all that it wrote.
func (s *State) Outdated(member string) bool {
	return s.members[member] != nil && !s.members[member].ClaimsFirst
}

// Blind reports whether a member's whole receipt for a loss proves nothing, because it had no marker from within the loss to miss.
// A catalog that has not gone back makes up for that by what it has seen members write.
func (s *State) Blind(member string, loss plan.Loss) bool {
	m := s.members[member]
	if m == nil || !loss.Setback || loss.Lapses() {
		return false
	}
	// An upgraded agent can send all that it had, but an earlier release writes on behind a hole.
	return m.Wiped > loss.Arrived.From || loss.Unwatched && (s.Outdated(member) || m.Renewed > loss.Arrived.From)
}

// Removed reports whether an operator has said that a member has stopped for good.
func (s *State) Removed(member string) bool {
	return s.members[member] != nil && s.members[member].Budget == removed
}

// HadDirectWrites reports whether a loss may have taken samples that no agent has a copy of, going by the claims alone.
func (s *State) HadDirectWrites(loss plan.Loss) bool {
	return slices.ContainsFunc(s.OnceDirect(), func(source plan.Source) bool {
		src := s.sources[source]
		i, found := src.find(plan.DirectWriter)
		// A new store can have the batches that agents sent before they found it to be another.
		if !found || loss.Arrived.From == 0 && int64(src.Claims[i].Added) > loss.Noticed {
			return false
		}
		// The claim ends when an agent has copied the samples, and also when a source has merely fallen silent.
		released := src.Claims[i].Released
		return released == 0 || released >= loss.Arrived.To || released >= loss.Arrived.From-rawclient.LateSyncDelay.Milliseconds() && src.Owner == ""
	})
}

// Warn has answers warn of an open loss that is about to be settled so.
func (c *Change) Warn(loss plan.Loss, silent int, short bool) {
	if i := slices.IndexFunc(c.head.Catalog.Losses, loss.Is); i >= 0 {
		c.head.Catalog.Losses = slices.Clone(c.head.Catalog.Losses)
		c.head.Catalog.Losses[i].Silent, c.head.Catalog.Losses[i].Short = silent, short
	}
}

// Settle ends the wait for a loss, with so many agents yet to confirm it. short says that one has not had all that it wrote.
// The loss goes only if all is known to be back. What may still be missing stays, to be warned of.
func (c *Change) Settle(loss plan.Loss, silent int, short bool) {
	losses := slices.Clone(c.head.Catalog.Losses)
	i := slices.IndexFunc(losses, loss.Is)
	if i < 0 {
		return
	}
	l, oldest := &losses[i], c.now-plan.AgentsKeep // the last receipt may have come just now
	if l.Short = l.Short || short; l.State == plan.Covered && (silent > 0 || l.Short) {
		c.leaveUnfilled(*l)
	}
	switch {
	case l.State == plan.Covered || l.State == plan.Lasting || l.Lapses() || l.Unwatched && silent == 0:
		losses = slices.Delete(losses, i, i+1)
	case silent > 0 && !Unmendable(loss, c.now):
		l.State, l.Silent = plan.Overdue, silent
	case silent > 0 || l.Short:
		l.State, l.Silent, l.Ended = plan.Lasting, 0, c.now
	case l.Arrived.From < oldest && c.hadWritersBy(oldest):
		l.State, l.Silent, l.Ended, l.Arrived.To = plan.Lasting, 0, c.now, min(l.Arrived.To, oldest)
	default:
		losses = slices.Delete(losses, i, i+1)
	}
	warned := func(l plan.Loss) bool { return !l.Awaited() }
	if len(slices.DeleteFunc(slices.Clone(losses), plan.Loss.Awaited)) > maxWarnings {
		i := slices.IndexFunc(losses, warned)
		first := losses[i].Arrived
		losses = slices.Delete(losses, i, i+1)
		l := &losses[slices.IndexFunc(losses, warned)]
		l.State, l.Silent, l.Ended, l.Arrived = plan.Lasting, 0, c.now, pane.Set(first, l.Arrived).Hull()
	}
	c.head.Catalog.Losses = losses
}

// Unmendable reports whether agents that have not answered a loss by now will no longer have all its samples.
func Unmendable(loss plan.Loss, now int64) bool { return now-loss.Noticed > mendable }

func (c *Change) noteBegan(began int64) {
	if began > 0 && c.Current() {
		c.head.Began = min(cmp.Or(c.head.Began, began), began)
	}
}

// hadWritersBy reports whether the cluster is known to have been taking writes at a time.
func (s *State) hadWritersBy(t int64) bool {
	if s.head.Began > 0 && s.head.Began <= t {
		return true
	}
	for _, src := range s.sources {
		if slices.ContainsFunc(src.Claims, func(c claim) bool { return int64(c.Added) <= t }) {
			return true
		}
	}
	return false
}
