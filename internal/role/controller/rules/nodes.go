package rules

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func (s *State) findNode(id string) (int, bool) {
	return slices.BinarySearchFunc(s.head.Catalog.Nodes, id, func(n plan.Node, id string) int { return cmp.Compare(n.ID, id) })
}

// Knows reports whether Register would change nothing.
func (s *State) Knows(n plan.Node) bool {
	i, ok := s.findNode(n.ID)
	return ok && s.head.Catalog.Nodes[i] == reported(n, s.head.Catalog.Nodes[i])
}

// reported is the record of a node that is heard from. Only an operator decides whether it drains.
func reported(n, old plan.Node) plan.Node {
	n.Draining, n.Down = old.Draining, false
	return n
}

// maxNameBytes bounds an id, a region and an address.
const maxNameBytes = 512

// CheckNode refuses a node that cannot be registered.
func (s *State) CheckNode(n plan.Node) error {
	if n.ID == "" || n.URL == "" || max(len(n.ID), len(n.URL), len(n.Region)) > maxNameBytes {
		return wire.Errorf(wire.Invalid, "a node needs an id and an address, of at most %d bytes each", maxNameBytes)
	}
	if err := wire.CheckURL(n.URL); err != nil {
		return err
	}
	if n.Tier != plan.Aggregator && n.Tier != plan.Engine {
		return wire.Errorf(wire.Invalid, "only aggregators and engines report, and %s has tier %.20q", n.ID, n.Tier)
	}
	old, known := s.Catalog().Node(n.ID)
	if known && old.Tier != n.Tier {
		return wire.Errorf(wire.Invalid, "the id %s belongs to an %s; give this %s another", n.ID, old.Tier, n.Tier)
	}
	return nil
}

// Register records an aggregator or an engine as it describes itself, and as up, unless CheckNode refuses it.
func (c *Change) Register(n plan.Node) {
	if c.CheckNode(n) != nil {
		return
	}
	nodes := &c.head.Catalog.Nodes
	i, known := c.findNode(n.ID)
	if !known {
		*nodes = slices.Insert(*nodes, i, plan.Node{})
	}
	(*nodes)[i] = reported(n, (*nodes)[i])
	c.reassign = true
}

// MarkDown records that a node is not heard from.
func (c *Change) MarkDown(id string) {
	if i, ok := c.findNode(id); ok {
		c.head.Catalog.Nodes[i].Down = true
		c.reassign = true
	}
}

// Drain says whether a node's work should move to others.
func (c *Change) Drain(id string, draining bool) error {
	i, ok := c.findNode(id)
	if !ok {
		return wire.Errorf(wire.Invalid, "no aggregator or engine has the id %.80q; terrace status --json lists them", id)
	}
	nodes := c.head.Catalog.Nodes
	other := func(n plan.Node) bool { return n.ID != id && n.Tier == nodes[i].Tier && !n.Draining && !n.Down }
	if draining && !slices.ContainsFunc(nodes, other) {
		return wire.Errorf(wire.Invalid, "no other %s could take over from %s; start one first", nodes[i].Tier, id)
	}
	nodes[i].Draining = draining
	c.reassign = true
	return nil
}

// maxGone bounds head.Gone.
const maxGone = 64

// Remove forgets a node that has stopped. An unknown id is already removed.
func (c *Change) Remove(id string) error {
	i, ok := c.findNode(id)
	if !ok {
		return nil
	}
	nodes := &c.head.Catalog.Nodes
	if !(*nodes)[i].Down {
		return wire.Errorf(wire.Invalid, "%s was heard from in the last %s and would register again; drain it, stop it, then remove it", id, DownAfter)
	}
	*nodes = slices.Delete(*nodes, i, i+1)
	c.head.Gone = slices.Concat(c.head.Gone[max(0, len(c.head.Gone)-maxGone):], []string{id})
	c.reassign = true
	return nil
}

// Engines returns the ids of the engines that a new plan may use, sorted.
func Engines(catalog *plan.Catalog) []string {
	var ids []string
	for _, n := range catalog.Nodes {
		if n.Tier == plan.Engine && !n.Draining && !catalog.PassesOver(n) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
