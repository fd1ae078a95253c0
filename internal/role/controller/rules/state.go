// Package rules is the controller's state, and the rules by which it changes. It has no I/O, clock or lock.
package rules

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

// State is a copy of the store at one revision. Records are replaced and never changed,
// so whatever a method returns stays valid, and must not be changed either.
type State struct {
	revision    int64
	head        *head
	members     map[string]*member
	sources     map[plan.Source]*source
	generations map[uint64]*Installed
	writers     *Writers

	membersOfAgent  index[string, string]
	sourcesOfMember index[string, plan.Source] // by any claim, released or not
	sourcesOfShard  index[int, plan.Source]    // those with claims
	retiredOfShard  index[int, plan.Source]
	// bytesOfShard adds up the sourceSize of each shard's records.
	bytesOfShard map[int]int64
}

// NewState returns the state of an empty store.
func NewState() *State {
	return &State{
		head:            &head{},
		members:         map[string]*member{},
		sources:         map[plan.Source]*source{},
		generations:     map[uint64]*Installed{},
		membersOfAgent:  index[string, string]{},
		sourcesOfMember: index[string, plan.Source]{},
		sourcesOfShard:  index[int, plan.Source]{},
		retiredOfShard:  index[int, plan.Source]{},
		bytesOfShard:    map[int]int64{},
	}
}

// Apply moves s to a later revision. After an error s must be thrown away.
func (s *State) Apply(u store.Update) error {
	for _, w := range u.Writes {
		if err := s.apply(w); err != nil {
			return fmt.Errorf("catalog record %q: %w", w.Key, err)
		}
	}
	s.revision = u.Revision
	return nil
}

func (s *State) apply(w store.Write) error {
	if name, ok := strings.CutPrefix(w.Key, memberPrefix); ok {
		m, err := decode[member](w.Value)
		s.setMember(name, m)
		return err
	}
	if name, ok := strings.CutPrefix(w.Key, sourcePrefix); ok {
		src, err := decode[source](w.Value)
		s.setSource(plan.Source(name), src)
		return err
	}
	if strings.HasPrefix(w.Key, formerLeasePrefix) || strings.HasPrefix(w.Key, formerGroupPrefix) {
		return nil
	}
	if digits, ok := strings.CutPrefix(w.Key, generationPrefix); ok {
		number, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return store.ErrDamaged
		}
		g, err := decode[Installed](w.Value)
		set(s.generations, number, g)
		return err
	}
	var err error
	if w.Key == writersKey {
		s.writers, err = decode[Writers](w.Value)
		return err
	}
	if w.Key != headKey || w.Value == nil {
		return store.ErrDamaged
	}
	s.head, err = decode[head](w.Value)
	return err
}

func (s *State) setMember(name string, m *member) {
	if old := s.members[name]; old != nil {
		s.membersOfAgent.remove(old.Agent, name)
	}
	if m != nil {
		s.membersOfAgent.add(m.Agent, name)
	}
	set(s.members, name, m)
}

func (s *State) setSource(name plan.Source, src *source) {
	if old := s.sources[name]; old != nil {
		s.sourcesOfShard.remove(old.Shard, name)
		s.retiredOfShard.remove(old.Shard, name)
		if s.bytesOfShard[old.Shard] -= sourceSize(name); s.bytesOfShard[old.Shard] == 0 {
			delete(s.bytesOfShard, old.Shard)
		}
		for _, c := range old.Claims {
			s.sourcesOfMember.remove(c.Member, name)
		}
	}
	if src != nil {
		s.bytesOfShard[src.Shard] += sourceSize(name)
		if src.retired() {
			s.retiredOfShard.add(src.Shard, name)
		}
		for _, c := range src.Claims {
			s.sourcesOfShard.add(src.Shard, name)
			s.sourcesOfMember.add(c.Member, name)
		}
	}
	set(s.sources, name, src)
}

// Revision is the store's revision, which is not the catalog's.
func (s *State) Revision() int64 { return s.revision }

// Catalog returns the catalog. Its Revision is 0 until a replica has registered.
func (s *State) Catalog() *plan.Catalog { return &s.head.Catalog }

// Age is the cluster's age.
func (s *State) Age() Age { return s.head.Age }

// Replicas maps the id of each controller replica to its address.
func (s *State) Replicas() map[string]string { return s.head.Replicas }

// Installed returns the record of a generation in the catalog, or nil.
func (s *State) Installed(generation uint64) *Installed { return s.generations[generation] }

// Roster returns the roster of a shard in the catalog.
func (s *State) Roster(shard int) *plan.Roster {
	roster := &plan.Roster{Shard: shard, Position: s.head.Catalog.Shards[shard].Position}
	writers := map[string]bool{}
	for _, name := range slices.Sorted(slices.Values(append(s.sourcesOfShard.sorted(shard), s.retiredOfShard.sorted(shard)...))) {
		roster.Sources = append(roster.Sources, s.enrolment(name))
		for _, c := range s.sources[name].Claims {
			writers[c.Member] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(writers)) {
		m := plan.Member{Name: name, Agent: name} // plan.DirectWriter has no record
		if record := s.members[name]; record != nil {
			m = record.Member
			m.Outdated = s.Outdated(name)
		}
		roster.Members = append(roster.Members, m)
	}
	return roster
}

func (s *State) enrolment(name plan.Source) plan.Enrolment {
	e := plan.Enrolment{Source: name}
	if src := s.sources[name]; src != nil {
		e.Owner, e.Deputy, e.Epoch, e.Ended = src.Owner, src.Deputy, src.Epoch, src.Ended
		for _, c := range src.Claims {
			e.Claims = append(e.Claims, c.Claim)
		}
	}
	return e
}

// ShardSize counts the members whose home a shard is, and its sources.
func (s *State) ShardSize(shard int) (members, sources int) {
	return s.head.Homes[shard], len(s.sourcesOfShard[shard])
}

// Sources counts the sources in all rosters, less those that are retired.
func (s *State) Sources() (count int) {
	for _, sources := range s.sourcesOfShard {
		count += len(sources)
	}
	return count
}

func set[K comparable, V any](records map[K]*V, key K, record *V) {
	if record == nil {
		delete(records, key)
	} else {
		records[key] = record
	}
}

// index maps a key to a set of names.
type index[K comparable, Name ~string] map[K]map[Name]struct{}

func (x index[K, Name]) add(key K, name Name) {
	if x[key] == nil {
		x[key] = map[Name]struct{}{}
	}
	x[key][name] = struct{}{}
}

func (x index[K, Name]) remove(key K, name Name) {
	if delete(x[key], name); len(x[key]) == 0 {
		delete(x, key)
	}
}

func (x index[K, Name]) sorted(key K) []Name { return slices.Sorted(maps.Keys(x[key])) }
