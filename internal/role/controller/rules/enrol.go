package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// MaxNameBytes bounds an id, a region and an address.
	MaxNameBytes = 512

	// A region gets minShards, or two for each aggregator, so that a failed one's load can spread.
	minShards = 4
	// shardMembers is how many members share a home shard before another is made.
	shardMembers = 125
)

// CheckEnrol refuses a request that no state could accept.
func CheckEnrol(r controlapi.EnrolRequest) error {
	if r.Agent == "" || strings.HasPrefix(r.Agent, "@") || r.URL == "" {
		return wire.Errorf(wire.Invalid, "an agent needs an address, and an id that does not start with @")
	}
	if max(len(r.Agent), len(r.Region), len(r.URL), len(r.Member)/2) > MaxNameBytes {
		return wire.Errorf(wire.Invalid, "an agent's id, region and address may each have at most %d bytes", MaxNameBytes)
	}
	if r.Machine != nil && len(strings.Join(r.Machine.Hardware, ",")) > 8*MaxNameBytes {
		return wire.Errorf(wire.Invalid, "an agent's hardware addresses may have at most %d bytes", 8*MaxNameBytes)
	}
	for _, s := range r.Claim {
		if name, value := s.Label(); s != plan.Unlabelled && (name == "" || value == "") || len(s) > plan.MaxSourceBytes {
			return wire.Errorf(wire.Invalid, "source %.80q must be label=value, in at most %d bytes", s, plan.MaxSourceBytes)
		}
	}
	return wire.CheckURL(r.URL)
}

// Enrol makes the agent of a checked request a member, releases and then claims, and returns the member's name.
func (c *Change) Enrol(r controlapi.EnrolRequest) string {
	name := c.admit(r)
	c.noteBegan(r.Began)
	for _, s := range r.Release {
		if held, ok := c.sources[s].held(name); ok && r.Position > held.Fence {
			c.release(name, s)
		}
	}
	for _, s := range r.Claim {
		src := c.sources[s]
		if c.claim(name, s, r.Position); r.Found && (src == nil || len(src.Claims) == 0 && !src.retired()) {
			src = c.sources[s].clone()
			src.Claims[0].Found = true
			c.putSource(s, src)
		}
	}
	return name
}

// Enrolled is the reply to a member that claimed some sources.
func (s *State) Enrolled(name string, claimed []plan.Source) controlapi.EnrolReply {
	reply := controlapi.EnrolReply{Member: name, SourceLabels: s.head.Catalog.SourceLabels}
	reply.Kept = s.Current() && s.members[name] != nil && !s.Outdated(name) && s.members[name].Machine != nil
	for _, src := range claimed {
		reply.Claimed = append(reply.Claimed, s.enrolment(src))
	}
	for _, src := range s.sourcesOfMember.sorted(name) {
		i, _ := s.sources[src].find(name)
		if c := s.sources[src].Claims[i]; c.Released == 0 {
			reply.Held = append(reply.Held, src)
		} else if s.head.Age-c.ReleasedAt < Age(plan.AgentsKeep) {
			if reply.Released == nil {
				reply.Released = map[plan.Source]int64{}
			}
			reply.Released[src] = c.Released
		}
	}
	return reply
}

// Owns reports whether a member owns each source at the given epoch. If so, no other has written it since that began.
// A catalog that may have lost claims cannot tell.
func (s *State) Owns(r controlapi.OwnsRequest) bool {
	return !s.head.Catalog.MayLackClaims() && !slices.ContainsFunc(r.Epochs, func(e controlapi.Epoch) bool {
		src := s.sources[e.Source]
		return src == nil || src.Owner != r.Member || src.Epoch != e.Number
	})
}

// nameFor decides which member an agent is. Two processes that may both be running never get the same name:
// one on the member's machine and at its address has taken its place, and any other is new. Having the member's disk
// proves nothing, since disks are cloned, but an agent of the first release cannot take another name and keep running.
func (s *State) nameFor(r controlapi.EnrolRequest) string {
	samePlace := func(m *member) bool { return m.URL == r.URL && !m.Machine.Differs(r.Machine) }
	if m := s.members[r.Member]; m != nil && m.Agent == r.Agent && (r.Machine == nil || samePlace(m)) {
		return r.Member
	} else if m == nil && (r.Member == r.Agent || strings.HasPrefix(r.Member, r.Agent+"~")) {
		return r.Member // back after its record expired
	}
	for _, name := range s.membersOfAgent.sorted(r.Agent) {
		if samePlace(s.members[name]) {
			return name
		}
	}
	name := r.Agent
	for n := 2; s.members[name] != nil; n++ {
		name = fmt.Sprintf("%s~%d", r.Agent, n)
	}
	return name
}

func (c *Change) admit(r controlapi.EnrolRequest) string {
	name := c.nameFor(r)
	var m member
	old := c.members[name]
	if old != nil {
		m = *old
	}
	if old != nil && (old.URL != r.URL || old.Removed) {
		c.touchSourcesOf(name)
	}
	if old == nil || old.Region != r.Region {
		if old != nil {
			c.head.Homes[old.Home]--
		}
		m.Home = c.homeIn(r.Region)
		c.head.Homes[m.Home]++
	}
	m.Member = plan.Member{Name: name, Agent: r.Agent, URL: r.URL}
	m.Region, m.Budget, m.Machine = r.Region, r.Budget, cmp.Or(r.Machine, m.Machine)
	if hasClaims := c.Current() && len(c.sourcesOfMember[name]) > 0; hasClaims && r.Empty {
		m.Wiped = c.now
	} else if hasClaims && r.ClaimsFirst && !m.ClaimsFirst {
		m.Renewed = c.now
	}
	m.ClaimsFirst = m.ClaimsFirst || r.ClaimsFirst
	m.Heard, m.Checked, m.Lapsed, m.Stopped = c.head.Age, c.head.Age, 0, 0
	if r.Empty && c.Current() && !slices.ContainsFunc(c.sourcesOfMember.sorted(name), func(s plan.Source) bool {
		_, held := c.sources[s].held(name)
		return held
	}) {
		m.Empty = c.position
	}
	c.putMember(name, &m)
	return name
}

// touchSourcesOf records a change of each roster that lists a member.
func (c *Change) touchSourcesOf(name string) {
	for s := range c.sourcesOfMember[name] {
		c.touch(c.sources[s].Shard)
	}
}

// Expect says how many aggregators each region will have, for the enrolments of this change.
func (c *Change) Expect(aggregators map[string]int) { c.expected = aggregators }

// homeIn picks the emptiest shard of a region, or makes one. A source never changes shard, so the shards
// must suit the aggregators that the region will have, and not those that happened to start before this agent.
func (c *Change) homeIn(region string) int {
	catalog, homes := &c.head.Catalog, c.head.Homes
	aggregators, shards, emptiest := 0, 0, -1
	for _, n := range catalog.Nodes {
		if n.Tier == plan.Aggregator && n.Region == region && !n.Draining {
			aggregators++
		}
	}
	for id, shard := range catalog.Shards {
		if shard.Region == region {
			if shards++; emptiest < 0 || homes[id] < homes[emptiest] {
				emptiest = id
			}
		}
	}
	if shards >= max(minShards, 2*aggregators, 2*c.expected[region]) && homes[emptiest] < shardMembers {
		return emptiest
	}
	return c.addShard(region)
}

func (c *Change) addShard(region string) int {
	id := len(c.head.Catalog.Shards)
	c.head.Catalog.Shards = append(c.head.Catalog.Shards, plan.Shard{ID: id, Region: region})
	c.head.Homes = append(c.head.Homes, 0)
	c.touch(id)
	c.reassign = true
	return id
}

func (c *Change) claim(name string, s plan.Source, at plan.Position) {
	src := c.sources[s].clone()
	if src == nil {
		src = &source{Shard: c.members[name].Home}
	}
	i, found := src.find(name)
	if !found || src.Claims[i].Released != 0 || src.Claims[i].Dormant != 0 {
		c.touch(src.Shard)
	}
	if found {
		held := &src.Claims[i]
		if held.Released != 0 {
			held.Resumed = plan.Resumption{Since: at, Added: c.position, Before: held.Resumed.Added}
		}
		// A release that was sent at this position may still be on its way.
		held.Released, held.ReleasedAt, held.Fence = 0, 0, max(held.Fence, at)
		held.wake()
	} else {
		src.Claims = slices.Insert(src.Claims, i, claim{Claim: plan.Claim{Member: name, Since: at, Added: c.position}, Fence: at - 1})
	}
	src.Removed = 0
	src.settle(c.position)
	c.putSource(s, src)
}

// release ends a claim that is held.
func (c *Change) release(name string, s plan.Source) {
	src := c.sources[s].clone()
	i, _ := src.find(name)
	src.Claims[i].Released, src.Claims[i].ReleasedAt = int64(c.position), c.head.Age
	// Readers no longer check the member against its last marker, and it may have written since. So any deputy refills.
	src.Claims[i].Dormant, src.Deputy = 0, ""
	src.settle(c.position)
	c.touch(src.Shard)
	c.putSource(s, src)
}

// settle decides the owner and the deputy. Owner stays one member for exactly as long as no other can have written,
// so any other way of becoming the owner starts an epoch.
func (s *source) settle(at plan.Position) {
	var writers, awake []string
	for _, c := range s.Claims {
		if c.Released == 0 {
			writers = append(writers, c.Member)
		}
		if c.Released == 0 && c.Dormant == 0 {
			awake = append(awake, c.Member)
		}
	}
	switch {
	case len(writers) < 2, len(awake) != 1, awake[0] == plan.DirectWriter:
		s.Deputy = ""
	case s.Deputy != awake[0]:
		s.Deputy = awake[0]
		s.beginEpoch(at)
	}
	switch {
	case len(writers) > 1, slices.Contains(writers, plan.DirectWriter):
		s.Owner = ""
	case len(writers) == 1 && s.Owner != writers[0]:
		s.Owner = writers[0]
		s.beginEpoch(at)
	}
}

// beginEpoch numbers the first epoch 1, and each later one by its position. An agent keeps a holding for as long as it is
// asked for no higher epoch, so one that a lost history of the catalog gave out must not be given again.
func (s *source) beginEpoch(at plan.Position) {
	if s.Epoch++; s.Epoch > 1 {
		s.Epoch = max(s.Epoch, uint64(at))
	}
}

func (s *source) find(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Claims, name, func(c claim, name string) int { return cmp.Compare(c.Member, name) })
}

// held returns a member's claim if it is not released. s may be nil.
func (s *source) held(name string) (claim, bool) {
	if s != nil {
		if i, ok := s.find(name); ok && s.Claims[i].Released == 0 {
			return s.Claims[i], true
		}
	}
	return claim{}, false
}

func (s *source) clone() *source {
	if s == nil {
		return nil
	}
	clone := *s
	clone.Claims = slices.Clone(s.Claims)
	return &clone
}
