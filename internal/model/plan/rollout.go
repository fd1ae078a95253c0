package plan

import (
	"cmp"
	"slices"
)

// Track names one of a cluster's plans. Each has its own generations and rollouts, and shares no panes with another.
// The generations of all tracks have one sequence of numbers.
type Track string

const (
	// Large has every query that was installed before its generation was planned.
	Large Track = ""
	// Small has the queries that were installed since, until a fold takes them into the large plan.
	Small Track = "small"
	// Auto has the queries of AutoOwner, in the room that the others leave.
	Auto Track = "auto"
)

// Tracks lists them all.
var Tracks = [...]Track{Large, Small, Auto}

// Rollout is the generations that one track has in use, with 0 for none.
type Rollout struct {
	Active, Staged uint64
	// Partial and Outgoing are those that are marked so.
	Partial, Outgoing uint64
}

// Rollout returns that of a track.
func (c *Catalog) Rollout(track Track) (r Rollout) {
	for i := range c.Generations {
		g := &c.Generations[i]
		switch {
		case g.Track != track:
		case g.State == Staged:
			r.Staged = g.Number
		case g.State == Active && g.Partial:
			r.Active, r.Partial = g.Number, g.Number
		case g.State == Active:
			r.Active = g.Number
		case g.Outgoing:
			r.Outgoing = g.Number
		}
	}
	return r
}

// Newest returns the staged generation, or else the active one.
func (r Rollout) Newest() uint64 { return cmp.Or(r.Staged, r.Active) }

// Whole returns the generation that serves every step.
func (r Rollout) Whole() uint64 {
	if r.Partial != 0 {
		return r.Outgoing
	}
	return r.Active
}

// Building reports whether some generation is not complete.
func (r Rollout) Building() bool { return r.Staged != 0 || r.Partial != 0 }

// InUse returns the generations that nodes hold. Plans are admitted for two at a time, so a staged one waits for the outgoing one to go.
func (r Rollout) InUse() [2]uint64 { return [...]uint64{r.Active, cmp.Or(r.Outgoing, r.Staged)} }

// InUse returns the generations of all tracks that nodes hold.
func (c *Catalog) InUse() (numbers []uint64) {
	for _, track := range Tracks {
		inUse := c.Rollout(track).InUse()
		numbers = append(numbers, inUse[:]...)
	}
	return slices.DeleteFunc(numbers, func(number uint64) bool { return number == 0 })
}

// Building reports whether any track has a generation that is not complete.
func (c *Catalog) Building() bool {
	return slices.ContainsFunc(c.Generations, Generation.Building)
}

// Building reports whether the generation is in use and not complete.
func (g Generation) Building() bool { return g.State == Staged || g.Partial }

// Held reports whether engines hold the generation, or are about to.
func (g Generation) Held() bool { return g.State == Active || g.State == Staged || g.Outgoing }
