package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
)

// A catalog that is restored with its raw store cannot list all who owe that store writes: an agent may have joined since the backup.
// So such a loss stays open for as long as a running agent takes to look, and aggregators name the members of the rosters that they drop.

const (
	// maxRecalled bounds the head's size. Past it, tooMany stands for the others, and never signs.
	maxRecalled = 5000
	tooMany     = "@others"
)

// lifeEnd is the end of one of the catalog's lives.
type lifeEnd struct {
	// Pulse is the oldest of the rings' last pulses then.
	Pulse plan.Position
	// Forked means that another history is known to have gone on from there, and that this has been acted on.
	Forked bool `cbor:",omitempty"`
}

// endLives gives each life but the present one an end, and drops those of lives that are no longer kept.
func (c *Change) endLives() {
	var now lifeEnd
	for _, r := range c.head.Rings {
		now.Pulse = min(cmp.Or(now.Pulse, r.Pulse), r.Pulse)
	}
	var ends map[string]lifeEnd
	for _, life := range c.head.Lives[1:] {
		ends = with(ends, life.ID, cmp.Or(c.head.Ends[life.ID], now))
	}
	c.head.Ends = ends
}

// abandonLives is for a catalog that has gone back alone, as far as anybody knows. Every node will have seen a lost history.
func (c *Change) abandonLives() {
	for id, end := range c.head.Ends {
		c.head.Ends = with(c.head.Ends, id, lifeEnd{end.Pulse, true})
	}
	c.SetBack(0, len(c.head.Rings))
}

// fork returns the last life that the catalog shares with a mark of a lost history, and the time up to which the two agree.
// It reports false if that has been acted on. The life is empty if they share none, as when the catalog is from before an upgrade.
func (s *State) fork(theirs lineage.Mark) (life string, at plan.Position, found bool) {
	mine := s.Mark()
	if mine.Foreign(theirs) || mine.Descends(theirs) {
		return "", 0, false
	}
	for _, l := range mine.Lives {
		if slices.ContainsFunc(theirs.Lives, func(other lineage.Life) bool { return other.ID == l.ID }) {
			return l.ID, cmp.Or(s.head.Ends[l.ID].Pulse, l.Position, 1), !s.head.Ends[l.ID].Forked
		}
	}
	if len(mine.Lives) > 1 {
		at = s.head.Ends[mine.Lives[1].ID].Pulse
	}
	at = cmp.Or(at, s.head.Binding.Unstamped, s.Position())
	// A node may also have missed all the lives that are kept.
	return "", at, at > 0 && at <= theirs.Lives[0].Position && len(mine.Lives) < keptLives && s.head.Abandoned == 0 && !s.head.Ends[""].Forked
}

// IsNews reports whether Witness would change anything.
func (s *State) IsNews(theirs lineage.Mark) bool {
	_, _, found := s.fork(theirs)
	return found
}

// Witness acts on a node that has seen changes which the catalog lacks. A catalog that is older than its store is not served,
// so the store's rings have lost them too, and all that they took since.
func (c *Change) Witness(theirs lineage.Mark, rings int) {
	if life, since, found := c.fork(theirs); found {
		c.head.Ends = with(c.head.Ends, life, lifeEnd{since, true})
		c.SetBack(int64(since), rings)
	}
}

// SetBack has the next look at each ring allow for a catalog that has gone back. See plan.Setback.
func (c *Change) SetBack(since int64, rings int) {
	if c.Current() {
		c.head.SetBackAt = max(c.head.SetBackAt, c.now)
	}
	for ring := range rings {
		earlier := c.head.Catalog.Setbacks[ring].Since
		c.head.Catalog.Setbacks = with(c.head.Catalog.Setbacks, ring, plan.Setback{Since: min(cmp.Or(since, earlier), cmp.Or(earlier, since))})
	}
}

// ClearSetback records that a look has acted on one, unless there is news since.
func (c *Change) ClearSetback(ring int, acted plan.Setback) {
	if pending, ok := c.head.Catalog.Setbacks[ring]; ok && pending == acted && !c.head.Heir {
		c.head.Catalog.Setbacks = maps.Clone(c.head.Catalog.Setbacks)
		if delete(c.head.Catalog.Setbacks, ring); len(c.head.Catalog.Setbacks) == 0 {
			c.head.Catalog.Setbacks = nil
		}
	}
}

// isSetBack reports whether a loss is waiting for agents that the catalog may lack.
func (s *State) isSetBack() bool {
	return slices.ContainsFunc(s.head.Catalog.Losses, func(l plan.Loss) bool { return l.Setback && l.State != plan.Lasting })
}

// Recall takes what an aggregator knew of a lost history. Its members are debtors of any loss that reaches back to their claims, and its warnings go on.
// It reports false if it is too early to tell whether there is such a loss.
func (c *Change) Recall(r controlapi.RecallRequest, rings int) bool {
	if len(c.head.Catalog.Setbacks) > 0 || len(c.head.Rings) < rings || c.Replaced(rings) {
		return false
	}
	c.Inherit(r.Warned)
	c.noteBegan(r.Began)
	if known := c.head.Catalog.Imported; r.Imported != nil && (known == nil || known.To < r.Imported.To) {
		c.head.Catalog.Imported = r.Imported
		if slices.ContainsFunc(c.head.Catalog.Losses, func(l plan.Loss) bool { return l.Setback && l.Arrived.From <= r.Imported.To }) {
			c.Inherit([]pane.Span{*r.Imported})
		}
	}
	c.RecallMembers(r)
	return true
}

// RecallMembers is the part of Recall that names debtors.
func (c *Change) RecallMembers(r controlapi.RecallRequest) {
	if len(r.Members) == 0 {
		return
	}
	members := r.Members
	recalled := map[string]int64{}
	maps.Copy(recalled, c.head.Recalled)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		until := cmp.Or(members[name], c.now)
		if len(name) > 2*MaxNameBytes || name != plan.DirectWriter && c.working(name, nil) && !c.emptiedAfter(name, r.Position) {
			continue
		}
		if _, known := recalled[name]; !known && len(recalled) >= maxRecalled && name != plan.DirectWriter {
			name = tooMany
		}
		recalled[name] = max(recalled[name], until)
	}
	if len(recalled) > 0 {
		c.head.Recalled, c.head.RecalledAt = recalled, max(c.head.RecalledAt, r.Position)
	}
}

// LostOfOutdated returns those of a lost history's claims that the catalog lacks, and whose members may run an earlier release.
// Such an agent cannot tell that the catalog has gone back, and writes on without claiming again.
// A roster of an earlier release's controller marks no member so, but its catalog takes them all for such agents.
func (s *State) LostOfOutdated(held []controlapi.EnrolRequest) (lost []controlapi.EnrolRequest) {
	mixed := slices.ContainsFunc(slices.Collect(maps.Keys(s.members)), func(name string) bool { return name != plan.DirectWriter && s.Outdated(name) })
	for _, r := range held {
		if CheckEnrol(r) != nil || !s.Outdated(r.Member) && (s.members[r.Member] != nil || r.ClaimsFirst && !mixed) {
			continue
		}
		r.Claim = slices.DeleteFunc(slices.Clone(r.Claim), func(source plan.Source) bool {
			_, kept := s.sources[source].held(r.Member)
			return kept
		})
		if len(r.Claim) > 0 {
			lost = append(lost, r)
		}
	}
	return lost
}

// Reclaim makes some of those claims again. It changes no member that the catalog has.
func (c *Change) Reclaim(r controlapi.EnrolRequest, sources []plan.Source) {
	if c.members[r.Member] == nil && AgentOf(r.Member) == r.Agent {
		c.admit(controlapi.EnrolRequest{Agent: r.Agent, Member: r.Member, URL: r.URL, Region: r.Region})
	}
	for _, source := range sources {
		if _, held := c.sources[source].held(r.Member); !held && c.Outdated(r.Member) {
			c.claim(r.Member, source, r.Position)
		}
	}
}

// trimRecalled forgets the members that have claims again, or that could no longer send anything, once no setback waits for them.
// Any later loss that reaches back to the latter is warned of for its age.
func (c *Change) trimRecalled() {
	if len(c.head.Recalled) == 0 || len(c.head.Catalog.Setbacks) > 0 || c.isSetBack() {
		return
	}
	c.head.Recalled = maps.Clone(c.head.Recalled)
	maps.DeleteFunc(c.head.Recalled, func(name string, until int64) bool {
		claims := len(c.sourcesOfMember[name]) > 0 && !c.emptiedAfter(name, c.head.RecalledAt)
		return name != plan.DirectWriter && (name == tooMany || claims || until < c.now-plan.AgentsKeep-unshipped)
	})
	if len(c.head.Recalled) == 0 {
		c.head.Recalled, c.head.RecalledAt = nil, 0
	}
}

// RecalledUnsent reports whether a lost history had writes, at a time or later, that no agent has a copy of.
// An agent whose disk was emptied since then signs whole, since nothing tells it of the claims that it had.
func (s *State) RecalledUnsent(since int64) bool {
	for name, until := range s.head.Recalled {
		if until >= since && (name == plan.DirectWriter || s.emptiedAfter(name, s.head.RecalledAt)) {
			return true
		}
	}
	return false
}

func (s *State) emptiedAfter(name string, position plan.Position) bool {
	return position > 0 && s.members[name] != nil && s.members[name].Empty > position
}

// Inherit adds the losses that a lost history warned of. Nothing says any more who could mend them.
func (c *Change) Inherit(arrived []pane.Span) {
	for _, span := range arrived {
		if !slices.ContainsFunc(c.head.Catalog.Losses, func(l plan.Loss) bool { return l.Arrived.To == span.To }) {
			c.RecordLoss(plan.Loss{Arrived: span, Noticed: span.To, State: plan.Lasting, Ended: c.now})
		}
	}
}

// with returns a copy of a map that has one more entry. The maps of the head are shared with its last version.
func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	more := map[K]V{}
	maps.Copy(more, m)
	more[key] = value
	return more
}
