package rules

import (
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// formerRetention is the default of both shipped stores before the catalog recorded a retention.
const formerRetention = int64(15 * 24 * time.Hour / time.Millisecond)

// Binding ties a catalog to one raw store.
type Binding struct {
	// ID is what the store is stamped with. It is empty until the catalog is bound.
	ID string
	// Address is a digest of where the store was when it was stamped, and Since is the cluster's age then.
	Address string
	Since   Age
	// Unstamped is the catalog's position when it was first bound, if it had been used by then, as one from before stamps has.
	Unstamped plan.Position `cbor:",omitempty"`
	// Inherited is set in a binding of format 2, which had no Unstamped, until the store has been found to be the right one.
	Inherited bool `cbor:",omitempty"`
	// Earlier lists the identities that the store had been stamped with before, with spaces between them. Older backups of it have only those.
	Earlier string `cbor:",omitempty"`
}

// Binding returns the catalog's binding to its raw store.
func (s *State) Binding() Binding { return s.head.Binding }

// Bind ties the catalog to a store, unless another replica has changed the binding since it was from.
// Nodes that go by that binding, by a stamp that the store had, or by one of the former identities, take the new one.
func (c *Change) Bind(from Binding, id, address string, stamps []string, former ...string) {
	if c.head.Binding == from {
		c.head.Binding = Binding{ID: id, Address: address, Since: c.head.Age, Earlier: strings.Join(slices.Compact(slices.Sorted(slices.Values(stamps))), " ")}
		if from.ID == "" {
			c.NoteUnstamped()
		}
		c.head.OldestStamp, c.head.Heir = 0, c.head.Heir || len(former) > 0
		if c.head.Heir { // Those nodes are served from this commit on.
			c.SetBack(0, 1)
		}
		c.Succeed(slices.Concat(former, stamps, []string{from.ID}))
	}
}

// InheritBinding is called as a catalog leaves an earlier format.
func (c *Change) InheritBinding() {
	if !c.Current() {
		c.head.Binding.Inherited = c.head.Binding.ID != "" && c.head.Binding.Unstamped == 0
	}
}

// NoteUnstamped records that only this cluster's store can have the markers so far. The caller has just found it to be that one.
func (c *Change) NoteUnstamped() {
	if c.head.Binding.Inherited = false; c.head.Binding.Unstamped == 0 && c.head.Catalog.Position != 0 {
		c.head.Binding.Unstamped = c.head.Catalog.Position
		c.Advance() // no marker up to there is written again
	}
}

// Retain records how long the raw store keeps samples, in milliseconds.
//
// A longer retention does not bring back what the shorter one deleted. Agents may still have those samples,
// so panes that reach back to them are left to raw.
func (c *Change) Retain(retention int64) {
	former := c.head.Catalog.Retention
	if former == 0 {
		former = formerRetention
	}
	if former < retention && int64(c.head.Age) > former {
		c.forget(c.now - former)
	}
	c.head.Catalog.Retention = retention
	// A plan that was admitted under a longer retention loses its oldest panes as the store loses their samples.
	// This runs ahead by up to two hours, so it changes the catalog once an hour.
	if c.horizon()-slack > Age(retention) {
		c.forget((c.now-retention)/int64(hour)*int64(hour) + 2*int64(hour))
	}
}

// Deleted records that the raw store may have deleted its samples up to a time, which may be 0.
func (c *Change) Deleted(through int64) {
	if through != 0 && c.Upgraded() {
		c.forget(through)
	}
}

// OldestStamp is the position of the oldest stamp that the raw store was last seen to have, or 0.
func (s *State) OldestStamp() plan.Position { return s.head.OldestStamp }

// SawOldestStamp records that the store has no stamp before a position. If it had one, its retention has deleted all up to there.
// But one that was so young that the store may not have synced it has gone in a loss of power, which agents mend.
func (c *Change) SawOldestStamp(oldest plan.Position, synced Age) {
	first := int64(c.head.OldestStamp)
	if first == 0 { // The store was first stamped by then. The age grows in steps, and one may have begun before the binding.
		first = c.now - int64(c.head.Age-c.head.Binding.Since) + int64(hour)
	}
	if first < int64(oldest) && Age(c.now-first) > 2*synced {
		c.forget(int64(oldest))
	}
	c.head.OldestStamp = oldest
}

// forget keeps summaries from serving any pane that reaches back to a time, for good.
func (c *Change) forget(through int64) {
	c.head.Expired = max(c.expired(), through)
	c.head.Catalog.Forgotten = max(c.head.Expired, c.head.Fence, c.head.Uncounted)
}

// Fenced returns the time last given to Fence.
func (s *State) Fenced() int64 { return s.head.Fence }

// Fence keeps summaries from serving any pane that reaches back to a time, until the next call. Zero lifts it.
func (c *Change) Fence(through int64) {
	c.head.Expired, c.head.Fence = c.expired(), through
	c.head.Catalog.Forgotten = max(c.head.Expired, c.head.Fence, c.head.Uncounted)
}

// expired returns the part of Catalog.Forgotten that is for good. Format 1 had no other record of it.
func (s *State) expired() int64 {
	if s.head.Fence == 0 && s.head.Uncounted == 0 {
		return s.head.Catalog.Forgotten
	}
	return s.head.Expired
}
