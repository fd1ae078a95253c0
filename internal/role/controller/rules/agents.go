package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// removed is the budget of a member that an operator has removed. Its record stays, since stand-ins need its claims for
// the history that it wrote, and its name must not be given to another. If it enrols again, it counts again.
const removed = -1

// Late returns the members that their shard's aggregator stands in for. Of several that report on a shard, that is the one
// that completed a round last. Another may only be cut off from the members.
func (r Reports) Late() map[string]bool {
	serving := map[int]controlapi.ShardReport{}
	for _, id := range slices.Sorted(maps.Keys(r)) {
		for _, shard := range r[id].Shards {
			best, reported := serving[shard.Shard]
			if !reported || shard.Lag < best.Lag {
				serving[shard.Shard] = shard
			}
		}
	}
	late := map[string]bool{}
	for _, shard := range serving {
		for _, name := range shard.Late {
			late[name] = true
		}
	}
	return late
}

// working reports whether a member has sources, and answers for them. Agents send no heartbeat, so one without
// sources cannot be told from one that is gone. It evaluates nothing either way.
func (s *State) working(name string, late map[string]bool) bool {
	for source := range s.sourcesOfMember[name] {
		if held, ok := s.sources[source].held(name); ok && held.Dormant == 0 {
			return !late[name]
		}
	}
	return false
}

// Agents counts the agents, and returns the budget that a plan must fit: the smallest among those that are working.
// If none is, as in a new cluster, it is the smallest that any states, or 0.
func (s *State) Agents(late map[string]bool) (count int, budget int64) {
	var ofAny int64
	lower := func(least *int64, to int64) {
		if to > 0 && (*least == 0 || to < *least) {
			*least = to
		}
	}
	for _, names := range s.membersOfAgent {
		counted := false
		for name := range names {
			m := s.members[name]
			counted = counted || m.Budget != removed
			if lower(&ofAny, m.Budget); s.working(name, late) {
				lower(&budget, m.Budget)
			}
		}
		if counted {
			count++
		}
	}
	return count, cmp.Or(budget, ofAny)
}

// Members returns the member of each agent that was last heard from, unless it is removed.
func (s *State) Members() (members []plan.Member) {
	for _, names := range s.membersOfAgent {
		last := slices.MaxFunc(slices.Collect(maps.Keys(names)), func(a, b string) int {
			return cmp.Or(cmp.Compare(s.members[a].Heard, s.members[b].Heard), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
		})
		if m := s.members[last]; !m.Removed {
			members = append(members, m.Member)
		}
	}
	return members
}

// RemoveAgent has an agent that has stopped count no more. It also takes the name of one of its members, which is what status lists.
func (c *Change) RemoveAgent(id string, late map[string]bool) error {
	all := c.membersOfAgent.sorted(id)
	if len(all) == 0 && c.members[id] != nil {
		all = []string{id}
	} else if len(all) == 0 && !slices.Contains(c.head.Gone, id) {
		return wire.Errorf(wire.Invalid, "no agent, aggregator or engine has the id %.80q; terrace status --json lists them", id)
	}
	names := slices.Clone(all)
	working := func(name string) bool { return c.members[name].Budget != removed && c.working(name, late) }
	if slices.ContainsFunc(names, working) { // An agent that has moved has former members, which can go.
		names = slices.DeleteFunc(names, func(name string) bool { return working(name) || c.Removed(name) })
	}
	if len(names) == 0 && slices.ContainsFunc(all, working) {
		return wire.Errorf(wire.Invalid, "the agent %s still answers for its sources; stop it, and remove it once terrace status lists it as late", id)
	}
	for _, name := range names {
		m := *c.members[name]
		m.Budget, m.Removed, m.Stopped = removed, true, cmp.Or(c.Stopped(name), c.now)
		c.putMember(name, &m)
		c.touchSourcesOf(name)
	}
	return nil
}

// Stopped returns when an operator said that a member had stopped for good, or 0 if it may have enrolled since.
// A catalog that has gone back may have lost that enrolment.
func (s *State) Stopped(member string) int64 {
	if m := s.members[member]; m != nil && m.Stopped > s.head.SetBackAt {
		return m.Stopped
	}
	return 0
}
