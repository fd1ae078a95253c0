package rules

import "time"

// formerRetention is the default of both shipped stores before the catalog recorded a retention.
const formerRetention = int64(15 * 24 * time.Hour / time.Millisecond)

// Binding ties a catalog to one raw store.
type Binding struct {
	// ID is what the store is stamped with. It is empty until the catalog is bound.
	ID string
	// Address is a digest of where the store was when it was stamped, and Since is the cluster's age then.
	Address string
	Since   Age
}

// Binding returns the catalog's binding to its raw store.
func (s *State) Binding() Binding { return s.head.Binding }

// Bind ties the catalog to a store, unless another replica has changed the binding since it was from.
// Nodes that go by that binding, or by one of the former identities, take the new one.
func (c *Change) Bind(from Binding, id, address string, former ...string) {
	if c.head.Binding == from {
		c.head.Binding = Binding{ID: id, Address: address, Since: c.head.Age}
		c.succeed(append(former, from.ID))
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

// forget keeps summaries from serving any pane that reaches back to a time, for good.
func (c *Change) forget(through int64) {
	c.Fence(c.head.Fence)
	c.head.Expired = max(c.head.Expired, through)
	c.head.Catalog.Forgotten = max(c.head.Expired, c.head.Fence)
}

// Fenced returns the time last given to Fence.
func (s *State) Fenced() int64 { return s.head.Fence }

// Fence keeps summaries from serving any pane that reaches back to a time, until the next call. Zero lifts it.
func (c *Change) Fence(through int64) {
	if c.head.Fence == 0 {
		c.head.Expired = c.head.Catalog.Forgotten // format 1 had no other record of it
	}
	c.head.Fence = through
	c.head.Catalog.Forgotten = max(c.head.Expired, through)
}
