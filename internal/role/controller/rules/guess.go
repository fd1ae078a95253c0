package rules

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

// IsGuessing reports whether an owner's last install was admitted on guessed sizes, and is not active.
func (s *State) IsGuessing(owner plan.Owner) bool {
	return !owner.Active && s.Wanted(owner.Install.ID).Guessed
}

// Guessers returns the owners whose installs were admitted on guessed sizes, and wait for a track's staged generation.
func (s *State) Guessers(track plan.Track) (owners []plan.Owner) {
	basis := s.Basis(track)
	staged, active := s.Installed(basis.Staged), s.Installed(basis.Active)
	isAdded := func(need Need) bool { return staged.has(need) && !active.has(need) }
	for _, o := range s.Catalog().Owners {
		if s.IsGuessing(o) && slices.ContainsFunc(s.Wanted(o.Install.ID).Needs, isAdded) {
			owners = append(owners, o)
		}
	}
	return owners
}

// WhyDemoted says why a generation sends a query to raw that an owner's last install has added. It is empty if it sends none.
func (s *State) WhyDemoted(g *Installed, owner plan.Owner) string {
	wanted, earlier := s.Wanted(owner.Install.ID).digests(), s.Wanted(s.before(owner)).digests()
	for i, need := range planner.Needs(g.Queries) {
		why := g.Grown[i].Raw
		if why != "" && contains(wanted, need) && !contains(earlier, need) {
			return why
		}
	}
	return ""
}

// Reject takes back an install that is not active, by one with the given ID, and gives up the generations that were staged for it.
// The owner keeps the reason until its next install.
func (c *Change) Reject(owner plan.Owner, id uint64, reason string) error {
	listed := c.Catalog().Owner(owner.Name)
	if listed.Install != owner.Install || listed.Active {
		return ErrOvertaken
	}
	given := c.Wanted(owner.Install.ID)
	err := c.takeBackLast(listed, id)
	if err != nil {
		return err
	}
	for _, track := range []plan.Track{plan.Large, plan.Small} {
		if c.buildsInVain(track, given) {
			c.setState(c.Basis(track).Staged, plan.Aborted)
		}
	}
	listed = c.Catalog().Owner(owner.Name)
	listed.Rejected = reason
	return c.setOwner(listed)
}

// takeBackLast is takeBack for one install. It returns to an earlier one that is still being built, if there is any.
func (c *Change) takeBackLast(owner plan.Owner, id uint64) error {
	earlier := c.unreached(owner)
	if len(earlier) == 0 {
		_, err := c.takeBack(owner.Name, 0, id)
		return err
	}
	last := len(earlier) - 1
	back := *c.Wanted(earlier[last])
	back.Before, back.Overtaken = c.before(owner), earlier[:last]
	back.Previous = c.previous(back.Before, &back)
	return c.record(owner.Name, id, back)
}
